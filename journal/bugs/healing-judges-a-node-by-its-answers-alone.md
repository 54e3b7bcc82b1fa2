# Healing judges a node by its answers alone

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed, and why.**

- With two idle spares and `--heal-after 5s`, make one replica's disk give EIO, or freeze it. It is fenced, and never replaced. A node is silent only if it fails to answer `map.layout`, which touches no disk (`heal/scheduler.go`). A spare whose disk hangs likewise stays a learner.
- Drain a node whose disk hangs. A spare takes its seat, but neither `drain` nor `machine remove` returns. `admin.awaited` waits for a node that answers to empty its disk. Killing the node ends the wait.
- Drop all packets between a leader and the first spare only. Then grow, or drain or kill a follower. That spare catches up from a follower, and nothing more happens. Only the leader cuts or promotes (`replica/cutter.go`, `raft/learner.go`), and the scheduler judges a spare by its own calls (`heal/plan.go`).

**Fix.** None was tried. The scheduler should judge a seat by its replica's health, and a copy by its progress.

**Test.** `TestAHungDiskIsReplacedByASpare`, expected to fail. The other cases have no test yet.
