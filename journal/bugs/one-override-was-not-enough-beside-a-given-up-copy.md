# One override was not enough beside an old copy of a replica that had been given up

**Class:** hang. **State:** fixed.

**Found by** a model that reviewed [the halt for a disk that is alone in its era](a-disk-that-forgot-its-fork-won-at-a-start.md) independently, on real processes. That fix brought it.

**How it showed.** An override gave up C, and the term leapt three more times, by starts of the whole shard or further overrides. Then B was gone for good, and A started beside C, whose disk was from before the override.
`sluice override` exited with 0, but overrode only C, and said of A `left alone: greeting its peers`. C then answered `/-/ready` with 200, while A waited for B, and the shard neither read nor wrote.
A second override, or B's return, ended the wait with all writes. It showed in 10 of 10 runs. Without the three leaps, or before that fix, one override was enough.

**Cause.** A has forgotten C's last leap, so C doubts A's era and ignores its messages. It therefore never learns that it was given up, and keeps its old `Override`.
For that reason `learnOverride` on A drops C's messages, and C never counts as reachable. A's calls to it succeed, so it is not away either. `publish` took it for a peer that has yet to be asked, and did not report A as blocked. `Node.Override` needed a reachable peer too.
`TestAnOverrideGoesOnBesideACopyThatTheShardHasForgotten` missed it, since its old copy is not on the replica that was given up.

**Fix.** A counts a given-up peer that recovers and answers as present for an override. It takes nothing from that peer's status, and never copies from it. Only a reply counts, since a peer that has heard and believed A sends none.
On real processes one override was then enough in 13 of 13 runs, 11 of them with a copy that was longer than A's log. For such a copy, [a race is open](an-override-whose-calls-arrive-apart-is-needed-twice.md).

**Test.** `TestOneOverrideGoesOnBesideAGivenUpCopyThatTheShardHasForgotten`, `TestOneOverrideKeepsNoWriteOfAGivenUpCopyThatTheShardHasForgotten` and `TestAGivenUpCopyThatTheShardHasForgottenIsNoSource` in `internal/storage/replica`.

With this fix, A would override beside a C that ignored it, so `TestAnOverrideFollowsOneThatOnlyABlankDiskRemembers` no longer caught its mutant. It now also sends the overrides in the other order.
Histories have since replaced this mechanism and its tests. The promise is now checked by `TestOneOverrideGoesOnFromTheCurrentHistory` and `TestAnOverrideFollowsOneOfBlankDisks`.
