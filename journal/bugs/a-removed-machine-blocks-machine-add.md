# A removed machine blocks `machine add`

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** A machine was removed, and could not be added again in another rack. And a cluster of only roots, from which an added root had been removed, was given leaves. Every `sluice machine add` was refused from then on, for that root's tier. So no spare could be added, and no lost site rebuilt.

**Cause.** `Topology.Flattened` keeps removed nodes, with their old rack and tier, and `AddDespite` validates that file before it adds anything.

**Fix.** None yet.

**Test.** `TestARemovedMachineCanBeAddedInAnotherRack` in `internal/storage/heal`, expected to fail. The change of tiers has none yet.
