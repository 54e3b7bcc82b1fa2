# Restarted heirs gave up their stores

**Class:** outage. **State:** fixed. No release had it.

**Found by** `TestAClusterGrowsThoughANodeFailsAtEachStep`, once, on a busy machine.

**How it showed.** Just after a split, two sound heirs set their stores aside: "the shard has gone on without what this disk holds". The new shard then waited for an override for good.

**Cause.** Two fixes, each sound alone, had met. [One](a-store-without-its-log-is-refilled-unseen.md) distrusts a store that is ahead of its log at the start, and gives it up if the shard's log leaps among those entries. [The other](a-growth-ended-a-roots-refusal.md) gives a new shard its parent's leaps.
An heir has no log, so after any restart it looked like a replica that had lost one. The suspicion outlived the birth, and the first commit found the parent's leap.
It took only a parent that had ever had a cold start, and an heir that restarted after its copy. One such heir was refilled needlessly, and two blocked the shard.

Our first guess was that one heir had the leaps and another lacked them. That was not the cause, but it did happen: an heir kept them only in memory. If it restarted at the cut and reached no parent, it began with none, and so could not tell a lost write from one of its own.

**Fix.** A birth ends the suspicion, since the heir has just compared its store's last entry with the cut. And the heir saves the leaps in its `LINE` note, which it already writes with each copy and before each new term. Only a new term can bring a leap.

**Test.** `TestHeirsThatHaveRestartedKeepTheirStores` and `TestAnHeirThatRestartsAtTheCutNeedsNoParentForItsLeaps` in `internal/storage/replica`, each with a mutant.

**Cost.** The note grows by 32 bytes a leap. It takes no further sync.
