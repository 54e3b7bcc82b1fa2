# A rebuilt site kept placers on its dead machines

**Class:** hang. **State:** fixed before any release.

**Found by** an independent tester (a model), who lost a site of twelve machines and rebuilt it with three new ones, as `docs/sites.md` says.

**How it showed.** All replicas were ready and the site had three placers, but two of those were on dead machines. When another site then failed, the map had no quorum.

**Cause.** The first placer calls a new machine between `machine add` and its start, and notes it as silent. `findSuccessors` tried silent nodes again only in its first search, and only as many as there were seats to fill, in the order of the topology. The lost machines come first in that order. By the time that a few of them had been tried, the first were due again, so the new machines never had a turn.

**Fix.** A search that tries one silent node again calls all silent nodes that are due, at once. That takes the same single timeout, and costs one call to each silent node every five seconds while a seat is waiting to be filled. Trying the longest-uncalled nodes first was considered and not built: the wait would still grow with the number of dead machines.

**Test.** `TestPlacersMoveToMachinesThatStartBehindManyDeadOnes` in `internal/storage/placer` failed in 5 of 5 runs before, and passes in 20 of 20. With real processes, the dead placers were replaced 8 s after the last new machine had started (one run).
