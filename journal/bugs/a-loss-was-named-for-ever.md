# A loss was named for ever

**Class:** promise. **State:** fixed. It was in release fd531f7c.

**Found by** a model that listed the manual's unsafe defaults.

**How it showed.** After an override, every query and export of earlier times warned, also once the loss had been restored. People learn to ignore such a warning, and an export that exits with 3 for it would fail every night.

**Cause.** Nothing recorded that an operator had dealt with the loss.

**Fix.** `sluice override --acknowledge` [records that in the map](../lineage-in-the-map.md).

**Test.** `TestAnAcknowledgedLossIsNoLongerNamed` in `internal/dev/e2e/replicas`.
