# A deposed leader that is busy keeps its writers

**Class:** hang. **State:** fixed. Commit 94bc2de8 has it.

**Found by** the simulation of one shard, in seed 1718 of that commit.

**How it showed.** A replica won an election, and its disk hung before it had committed anything. The other two elected a new leader and fenced it. One query server still failed every write to that shard, for as long as the disk hung: "storage-0-a: it leads, but is slow or lacks a follower; storage-0-b: no answer; storage-0-c: no answer". It had never asked those two.

**Cause.** A replica whose disk hangs cannot save a new term, so it goes on taking itself for the leader. A server asked the other replicas who leads only when an attempt was overdue.
But a leader that has yet to apply the first entry of its term answers a write of a new series at once, with "busy". A leader whose memory is full of hung writes also refuses at once. So no attempt was ever overdue.

**Fix.** The wait now counts over all of a call's attempts that make no progress (`refusalWatch` in `internal/write`). Once that is overdue, the server probes the replicas as it does for one slow attempt, within the same limit on probes a second.

**Test.** `TestLeavesADeposedLeaderThatRefusesEachAttemptAtOnce` in `internal/write`. Without the fix, both of its writes fail after 10 s.
