# Two old disks that held a fence vouched for each other

**Class:** loss. **State:** fixed.

**Found by** three models independently: one that checked clients' histories, one that tested the operator's tools, and one that followed leads in the core.

**How it showed.** C, A and B were stopped in turn, which leaves a fence on C, and the disks of A and B were copied. After 100 more saved samples, A and B got their copies back, and started before C. An export said `complete` with 10 of 110 samples, and a rival for a saved value got 204. When C started with the only good disk, it or its peers halted. One such copy beside an empty disk did the same.

**Cause.** A replica could recover from one peer that vouched for a fence, even if that peer was still recovering itself, and so did not know whether its own disk was current.

**Fix.** A replica that is recovering vouches for nothing, and one of an older release that does is not believed. The price is a wait: if A and B are both down while C is dead, they now need C, on any disk, or an override. No rule can avoid that, since two copies from before the lift hold the very bytes that two good disks would. One restart at a time beside a dead C works as before. [The design](../noticing-two-bad-disks.md) has the options and the measured cost.

**Test.** `TestTwoOldDisksWithAFenceWaitForTheThird` in `internal/dev/e2e/replicas`; the script `old_fence` and the simulation's move `rollBackTwo` in `internal/storage/replica`.
