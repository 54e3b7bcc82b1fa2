# An override through an old root still filed samples under other series

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** One replica was upgraded from a9136c6, and the root was not. The new command's override exited 0, and 11 and 15 of 20 exports then said `complete` with samples that nobody had written.

**Cause.** [The guard](an-override-among-mixed-releases.md) is in the server, and the command posted to any server. The journal admitted that, and still called the bug fixed.

**Fix.** The command's request has a field that earlier releases refuse as unknown. Asking the server for its release first was considered, but the override could then go to a spare that was not asked.
An old client or curl, with an old server, runs no code of this release.

**The rest.** [No such release runs beside this one any more](../only-the-last-release-runs-beside-us.md).

**Test.** `TestAnOlderReleaseIsRefusedUntilEveryNodeIsUpgraded` in `internal/dev/e2e/upgrade`.
