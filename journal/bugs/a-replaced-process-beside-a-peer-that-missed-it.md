# A replaced process is believed beside a peer that has missed its successor

**Class:** wrong answer. **State:** fixed, unless one of the two processes or their reader runs an earlier release at version 4.

**Found by** the model that fixed [the usual case](a-replaced-process-answered-reads.md), by reasoning. The tree's simulation shows it.

**How it showed.** C is cut off from its peers. A is replaced at a new address, but its old process still runs, and a query server still has the old address. That server reads the old A and C, and says `complete` without what B and the new A have saved.

**Cause.** Nothing that the server reads has heard of the successor.

**Fix.** A successor greets its peers before it recovers, and each stream names the incarnation that its replica has last met at each peer's address. So any peer [disowns the old process](../pairing-replicas.md), and not only one that has seen the successor recover.
A server could also have remembered the latest start that any replica has told it of. That would help only once it has read B, and after a cluster went back to old disks it would refuse sound replicas until it restarted.
At first only streams of version 5 named incarnations, so the bug stayed for as long as an upgrade from fd531f7c kept its way back. They need no roster, and are now named at version 4 too.
To refuse a new address until version 5 would not help: a shard with a dead replica never gets there.

**Test.** `TestAReplacedProcessIsNotBelievedBesideAPeerThatMissedItsSuccessor` in `internal/dev/treesim`, with a mutant, and `TestAStreamNamesIncarnationsBeforeVersion5` in `internal/storage/replica`.
