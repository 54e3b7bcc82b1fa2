# Cancellation and memory have remaining gaps

**Class:** promise. **State:** open.

**Found by** the model that fixed the rest.

**How it showed.** By reading. After five pauses of one server, each within a minute of the last, the work below it ends only with its link, in 8 to 10 s. A frozen client of `--in-cluster` keeps its tasks for 10 s. A late write behind a hung bucket holds its memory for 3 s after its sender has left. `sluice cancel` cannot end an answer that is wholly remembered. A follower with far less memory than its leader can be given more archived days than it has room for.

**Cause.** The first is [by design](../silent-parents.md), so that a slow root still finishes. A remembered answer opens no query. Only the leader judges an attachment.

**Fix.** None was tried.

**Test.** None yet.
