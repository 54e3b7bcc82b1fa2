# Cancellation and memory have remaining gaps

**Class:** promise. **State:** open.

**Found by** the model that fixed the rest. An independent tester (a model) found the slow late write.

**How it showed.** By reading. If a server's pause has ended a task, or a stream that had delivered nothing, and that server then freezes, the repeat ends only with its link, in 8 to 10 s. So does the repeat of a stream whose link broke before its first frame. A frozen client of `--in-cluster` keeps its tasks for 10 s. A late write behind a hung bucket holds its memory for 3 s after its sender has left. `sluice cancel` cannot end an answer that is wholly remembered. A follower with far less memory than its leader can be given more archived days than it has room for.

On real processes, with storage nodes of 64 MiB and a store that takes 50 ms, a late write of 2,000 series took 0.5 s alone, and over 30 s beside 200 slow readers of that archived day. Nodes of 256 MiB pass. cbf88cf3 took 19 s, or refused it.

**Cause.** The first is [by design](../silent-parents.md), so that a slow root still finishes. A remembered answer opens no query. Only the leader judges an attachment. From reading, a late write gets only a reader's share of the memory for archived days (`room` in `base/remote`), and so makes hundreds of round trips in turn.

**Fix.** None was tried.

**Test.** None yet.
