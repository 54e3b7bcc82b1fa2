# Tests that were eased

**Problem.** An independent reader (a model) compared the names, limits, skips and expected failures of all tests between releases 94bc2de8 and cb4f9845. It made 22 findings, and commits had admitted ten of them. [An earlier review](restoring-the-eased-tests.md) had found others.

## Each finding

| What was eased | What it is now |
|---|---|
| The priority tests got an easier workload with a looser limit, and only the limit came back. | [Restored](steady-tests-of-priority.md): eight workers, small requests, and 96 clients. Eight of 24 cases are too slow, and share one expected failure. |
| They left out small queries beside an export through the root, and writes beside an aggregate. | Both are back. The first is expected to fail. |
| Their baseline was the slower of two. | Each window is compared with the one just before it. |
| They no longer saw an export's start, or that it was still reading. | Each window begins before the export's first read, and counts only if samples were read. The mean is bounded too. |
| A stream that waits for its grant used not to be replaced. Its test came back as an expected failure, and a second test guards a deleted rule. | **Not mended.** It is [an open bug](bugs/a-longer-path-passes-for-a-queue.md) and a regression. Its fix changes how every link judges a queue, which needs measurements on a quiet machine. Neither test has a mutant yet. |
| A lost machine had to leave only 12 suspects midway, and the simulated fleet's root was set apart from the replicas. | Four tests of a lost machine run in both layouts. Every suspect must be on that machine, and before the first link there must be 32, in place of 24. **The exact set is not asserted:** midway it had 17 or 18 nodes, by the order of goroutines, and 5 or 6 with the root beside replicas. |
| Ten expected failures were removed, or turned round to assert the unwanted outcome. | The marks are back for every loss and wrong answer; see below. |
| Simulations stopped producing four faults on which they had failed. | `TestAShardTellsOfItsLossIfTheSeedOfAnOverrideDiesAtOnce` and `TestAnOverridesOnlyFullCopyIsNotLostInSilence` script the first. One needs a program that can no longer link. **Two have no script:** a disk whose store alone passes an override, and the death of all three voters of a shard that the map has forgotten. Both only correct the simulation's count of bad disks. |
| A read beside a dead replica and one that lags for good expects an error, where it expected data. | **Kept.** To answer is to show a sample that only one replica has, which was a wrong answer in `TestAnOddSampleIsLeftOutBesideADeadReplicaAndOneThatIsBehind`. The guarantees state the cost. |
| Import's tests no longer ran every printed command. | `TestNoPrintedCorrectionMovesOtherSeries` is back. The made-up tables still need only one right answer to each question. |
| The bound on a write's wait in the lead site ran without notaries. | It runs both ways. The median is 12.8 ms with them and 11.4 ms without, against a limit of 20. |
| A test of cached reads skipped whenever the function said no. | It asks the kernel itself, and fails in CI if the kernel lacks the calls. |
| The pause for a lost site or link had a looser limit. | It was back at 1 s already. |
| The priority limit had been raised. | It is 1.75, on the workloads of the first row. |
| The room for excerpts went from 1/30 of the store to 1/20, for the edge of a day. | Summaries are held to 1/60, and take 1/69. The edge of two hours in 72 is held to 1/30, and takes 1/32. |
| The tests of pacing went. Two had held that an export keeps 8% of the cores beside heavy writes, and 95% of its speed beside light ones. | **Not mended.** The manual states neither figure, and the second is unlikely to hold, since [the pauses cost a third of that speed](few-large-tasks.md) beside 200,000 written samples a second. The priority tests require only that an export reads in each window that counts, also beside 96 writers. |
| Import's case of `kw`, and then `kvar` under the same name, was dropped. | [Fixed](bugs/kw-and-kvar-merged-under-one-name.md), with its test. |
| Telegraf's earlier routes lost their tests, and the new test sent no second value. | Both routes run against Telegraf again. `TestASecondValueInTelegrafsBatchCostsNoOtherSample` covers today's route. |
| A round's slack went from 5 to 15 ms, and pruning behind a cut link was no longer checked. | Both are back. |
| A night on uneven machines was timed, but had no limit. | It may take 1.95 times its floor, and takes 1.90. We expected that to catch a driver without rivals, but such a driver takes 1.90 too. `TestANightEndsSoonAfterItsFloor` catches it, at 12.3 against 1.25. |
| The tests of tombstones and of operators' memory changed. | Both had become stricter. |
| The test of OpenTelemetry's collector skipped in CI. | CI builds the collector, and a missing tool fails there. |

## Losses and wrong answers are expected failures again

[An argument that no protocol can end them](what-no-protocol-can-end.md) had turned these tests round. But a test that requires a wrong answer fails on its fix, and the README had stopped listing the bugs. Each case now has two tests on one schedule. One asserts the right outcome, and is expected to fail. The other passes, and holds what must follow: the halt, the explicit error, or the bound on the loss. The [known issues](../README.md#known-issues) name the first kind. A replica that goes back together with its notary had no test before.

The marks also returned for an old disk that is kept for nothing, and for an edit that is saved in part. A late edit that erased a write [is fixed](bugs/an-edit-that-failed-erased-a-later-write.md).

Two tests stay as they are, since neither case loses data or answers wrongly:

- A new disk keeps the longer retention of two peers that differ. The function under test gets the same arguments whichever peer is stale, so no fix could make the old test pass beside its mirror image. A fix needs the retention in the log.
- A replacement beyond a token's limit on new series gets a ticket first, and its 400 with the second request. Nothing is saved.
