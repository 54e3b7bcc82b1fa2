# Cancellation and memory have remaining gaps

**Class:** promise. **State:** open.

**Found by** the model that fixed the rest.

**How it showed.** By reading. If a server's pause has ended a task, or a stream that had delivered nothing, and that server then freezes, the repeat ends only with its link, in 8 to 10 s. So does the repeat of a stream whose link broke before its first frame. A frozen client of `--in-cluster` keeps a repeated task for 10 s, and a frozen restore any task. [Other tasks](a-frozen-client-kept-its-tasks.md) and [late writes beside slow readers](slow-readers-held-up-a-late-write.md) have their own entries. An independent tester (a model) froze the workers together with their root or their client, and the storage nodes kept those streams for 9 s, since nobody was left to end them. A late write behind a hung bucket holds its memory for 3 s after its sender has left. `sluice cancel` cannot end an answer that is wholly remembered. A follower with far less memory than its leader can be given more archived days than it has room for.

**Cause.** The first is [by design](../silent-parents.md), so that a slow root still finishes. A task that saves is exempt, so that its count is not lost. A remembered answer opens no query. Only the leader judges an attachment.

**Fix.** None. Within the second, a child cannot tell a frozen parent from one that pauses. To end repeats too would starve work that outlasts the time between two pauses, [as it once did](short-pauses-failed-or-starved-jobs.md). Nothing was tried for the others.

**Test.** `TestRepeatedWorkIsFreedPastItsFrozenRoot` in `internal/dev/treesim`, and `TestAFrozenDriversRepeatedTaskEndsWithinASecond` and `TestAFrozenRestoresTaskEndsWithinASecond` in `internal/transfer/worker`, are expected to fail. The others have none yet.
