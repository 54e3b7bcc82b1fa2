# A silence that nobody had observed counted as long

**Class:** promise. **State:** fixed.

**Found by** two tests that failed by chance: `TestAnOperatorKeepsOneLineOfAForkedMap` in 3 of 400 runs, and `TestAShardWithoutAQuorumStopsOnlyItsOwnWrites` once at a load of 300 on 32 cores.

**How it showed.** The map moved off five placers that were all running. And a write got 503 with "it knows no leader" from a shard whose logs show an election of 220 ms, although the manual allows that only after 3 s without a leader.

**Cause.** Both inferred a duration from a single look.
A placer's calls to its peers were refused once, while they restarted. Its next step, a round, succeeded after 15 s. It then took the time since the refusals for 15 s of silence.
A query server gave an election one second from when it had last heard of a leader. If it was paused, or too busy to probe, that second was over before the election began. The test's logs do not show the probes, but a scripted case gives the same message.

**Fix.** A placer's silence lasts until the last call that failed. An election also gets a second from when the server first hears of it.

**Test.** `TestOneFailedCallLongAgoReplacesNoPlacer` in `internal/storage/placer`, and `TestAWriteOutlastsAnElectionThatFollowsATimeWithoutProbes` in `internal/write`.

**Cost.** A dead placer may be replaced one round of calls later. A write that first hears of an election late may wait up to a second longer for its 503.
