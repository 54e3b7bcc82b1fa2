# A replaced process is believed beside a peer that has missed its successor

**Class:** wrong answer. **State:** open.

**Found by** the model that fixed [the usual case](a-replaced-process-answered-reads.md), by reasoning. The tree's simulation shows it.

**How it showed.** C is cut off from its peers. A is replaced at a new address, but its old process still runs, and a query server still has the old address. That server reads the old A and C, and says `complete` without what B and the new A have saved.

**Cause.** Nothing that the server reads has heard of the successor.

**Fix.** None exists without clocks, or without refusing every read from a replica that is cut off. To that server it looks exactly like a state in which reads are promised: C is fenced, B has died, and C is back.
A server could remember the latest start that any replica has told it of. That would help only once it has read B, and after a cluster went back to old disks it would refuse sound replicas until it restarted.
The manual's procedure avoids it twice over: it powers the old machine off, and gives every node the new address first.

**Test.** `TestAReplacedProcessIsNotBelievedBesideAPeerThatMissedItsSuccessor` in `internal/dev/treesim`, expected to fail.
