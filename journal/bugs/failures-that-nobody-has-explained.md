# Failures that nobody has explained yet

**Class:** hang. **State:** open, for the runs of real processes. Every failure of the simulations that can still be read is explained.

**Found by** the developers (models) in long runs, and by the simulations.

## Still unexplained

Each was seen once or twice, on real processes.

- One of 13 rolling restarts gave 503s, on a machine at a load of 440. So did `TestRollingRestartOfStorageFailsNoWrite` once at about 300: ten writes had taken 13 s, and a running leader lost its term, which left a write's outcome unknown beside a deletion. One benchmark of backups hung. One replica's excerpts were still due after 90 s.
- In one run of the end-to-end tests at a load of 350, a storage node ended with no line in its log (`TestAnAnswerThatIsUnderWayAtMidnightEndsAsItBegan`), and a cancelled export sent one finished file again (`TestAnOperatorSeesTheJobAndCancelsIt`).
- `TestPageInBrowser` once waited 30 s in vain for the page's refresh, under the race detector at a load of 270. We suspect a starved browser, but have not shown that. CI now runs it once, unchanged, and not a second time with the detector.
- In another such run, an override of three empty disks exited with 1 (`TestAnAcknowledgedLossIsNoLongerNamed`). Nodes stood still for seconds. The reasons were on standard output, which the tests now print.
- `TestAKilledExportIsFreedBehindAnyRoot` twice found that one replica still held memory 4 s after an export's client was killed and its root frozen. [A stalled disk gives that failure](#a-replica-that-held-memory-behind-a-frozen-root), but is not proven to be its cause.
- At a load of 200, `sluice up` found a mid dead half a second after its start, with no line in its log (`TestUpAddsQueryServersToARunningCluster`). The kernel logged no kill for memory, and no code of the project signals a bare process id.

**Cause.** Unknown. **Fix.** None yet. **Test.** None is expected to fail.

## A replica that held memory behind a frozen root

`TestAKilledExportIsFreedBehindAnyRoot` failed twice in about 150 runs, at loads of 140 to 430. The first export ran in the cluster, and its worker had ended the task at once. The second went through the root. Its leaves were free, and `storage-0-a`, the shard's leader, was not. Neither run printed the bytes or the streams, as the test now does.

Our first guess was that load had made the root seem to pause, so that [its repeated streams were not watched](cancellation-and-memory-have-remaining-gaps.md). Such streams would hold the leaves, which the test reads first, unless the root had taken over a leaf's job. We tried that guess and another on a copy of the test, at a load of about 250. `strace` delayed each sync by 8 or 15 s.

| Before the test's fault | Runs | Held after 4 s |
|---|---|---|
| The root pauses for 1.2 s, once or twice. In one run, no stream has delivered anything yet. | 4 | Nothing |
| One leaf pauses, or both do so that the root reads the replicas itself, with and without a pause of the root. | 3 | Nothing |
| A sync of `storage-0-a` has stalled for 3 s. One export goes through the root, and one runs in the cluster. | 2 | 34 KB on that replica, and no stream. The leaves and workers are free. |
| The same stall, until a call has arrived, **with no export and no frozen root**. | 1 | The same |
| That sync has stalled for only 1 s. | 2 | The same with an export, and nothing in the run without one |
| The syncs of all six replicas have stalled for 1 s. | 3 | Nothing |

So the test can fail while all of the export's memory is free. An idle replica syncs a probe every 10 s, on its event loop. If that stalls, its peers' calls wait for the loop, and each holds about 8 KB. The test reads the whole ledger, and cannot tell those calls from the export.

Two facts of the second failure fit this. Its replicas had caught up 10 s before the leaves were due to be free, so their first probes were due too. And a moment earlier the leader had logged that a peer, on the same device, was much slower at syncing. One fact does not fit: in our runs that failed the followers elected another leader, and in that run they did not.

Nothing was changed. If the next failure prints tens of KB and no stream, it is calls, and the test needs a gauge that leaves out the calls between replicas. An export's stream holds over 2 MB there.

## Two failures at a load of 550

Neither run's logs are left, so these causes are sufficient, and not proven.

- `TestAWorkerIsKilledOrFrozenAtEveryPart` did not find the task on the worker that it was about to kill. Freezing that worker as the export starts gives the same message, since the driver rightly uses the other one. The test now strikes whichever has the task, and passes with that freeze too.
- `TestASmallReplicaCatchesUpWithManyLongDeletions` ran out of its two minutes while the replica was still applying the log. That takes 5.2 s of CPU, and took 13.5 s at a load of about 400. At 550 on 32 cores, a thread's even share is a seventeenth of a core, which makes it 90 s. The test is unchanged.

## What the simulations' failures were

Earlier long runs had 12 failures in 97,000 schedules of healing and growth, and one more that lost a write after the map had gone back. Their traces are gone, and their seeds now name other schedules, so those very runs cannot be explained.
Instead we made the simulations [replay exactly](../simulations-that-replay.md), ran them again, and read every failure. "Often" means `-often putMapBack`, with which the map goes back several times in every schedule.

These are the failures, and the schedules that ran. We wanted 100,000 of each kind, which takes about 30 core-hours, and had the CPU for 102,650 of all kinds together.
[The manual](../running-the-long-tests.md#replicas) has the commands. Seeds from 500,000 on are unused, but for those from 1,000,000 to 1,030,000.

| Code | Healing | Growth | Healing, often | Growth, often | One shard |
|---|---|---|---|---|---|
| 94bc2de8, on the ordinary runtime | 0 of 6,850 | 1 of 6,850 | Not run | Not run | Not run |
| 5ffbccf2, before the fixes | 0 of 4,850 | 1 of 7,950 | 6 of 2,450 | 1 of 4,500 | Not run |
| Three later commits, with most of them | 2 of 6,700 | 1 of 11,050 | 2 of 3,950 | 0 of 2,750 | 0 of 1,650 |
| a32480fe, with all of them | 0 of 1,000 | 0 of 1,750 | Not run | Not run | 0 of 750 |
| cb4f9845, seeds from 200,000 and from 300,000 | 2 of 15,000 | 0 of 19,000 | Not run | Not run | Not run |
| d6d89eaa, seeds from 400,000 | 0 of 3,000 | 0 of 5,000 | Not run | Not run | Not run |

| Seeds | How it ended | Cause | Outcome |
|---|---|---|---|
| Healing 1000056, often | A saved write was lost. | An override passed over a spare that had stood in, after the map had forgotten that. | [Fixed](a-map-that-forgets-a-fresh-record.md). |
| Healing 1001440, 1001881, 1002663 and 1003245, and growth 1000107, all often | Saved writes were lost, or the shard was never whole. | The simulation broke its own rule. A machine was dead, an override went on with two others, and the simulation killed the seed before the other voter had copied it. A second override then gave up what was on no working disk. | It now counts that voter's disk as bad until it has the copy. `TestAShardTellsOfItsLossIfTheSeedOfAnOverrideDiesAtOnce` scripts the order, and requires that the shard reports its loss. |
| Healing 1000478, often | Damage was never mended. | The same rule. The map forgot an override that only one voter had joined. The next override set the other's disk aside, and kept the first, which was damaged. | The map still goes back at such moments, unless the voter that has joined has damage. |
| Growth 14244 | A shard was never whole. | The simulation again. After the map had gone back to before a split, it counted no voters of the new shard, and killed all three. | It now counts the layout's. |
| Growth 5783, on both runtimes, and healing 1000003, often | A shard was never whole. | The map forgot a cut, or a learner's history. | [Fixed](a-map-that-forgets-a-fresh-record.md). |
| Healing 1002116, often | A retired node never left. | The layout kept an override that the map had forgotten. | [Open](a-map-that-forgets-a-fresh-record.md). |
| Healing 30474 and 31767 | A shard took no writes. | A new voter lost its disk before the map had heard of it. | [The first is fixed, and the second is open](a-new-voter-that-the-map-never-heard-of.md). |
| Healing 302869 at commit cb4f9845 | A shard took no writes. | Its leader logged the addition of a spare, and crashed before that was committed. The spare's disk went back, and the map cancelled the copy and gave that node another shard. The former leader waited for it, and the override refused, since it ran. | [Open, and known](a-new-voter-that-the-map-never-heard-of.md). |
| Healing 303082 at the same commit | Damage was never mended. | One of a pair crashed, and the other, which was damaged, had a spare stand in. The map then forgot that. The override kept the longer history, and the replica that had crashed gave up its store for a damaged copy. | Probably [a store that was set aside](stores-that-were-set-aside-mend-no-peer.md) has the samples. We read the trace, but did not check that store. |
| One shard, 1718 at commit 94bc2de8 | A server never wrote again. | It stayed with a deposed leader. | [Fixed](a-deposed-leader-that-is-busy-keeps-its-writers.md). |

No schedule lost a write without an override that had accepted a loss. The first two rows are both a lost write after the map had gone back, and the old failure was probably one of them. The old seed 2020646, whose retired node never left, matches 1002116. Neither can be proven.

Seed 1 of `TestGrowing` once failed twice by chance, [probably for a cause that is fixed](a-rebuilt-map-refused-every-growth.md). Under 150 orders of its goroutines it passed both with and without that fix, so that stays unproven too.

## Leads

- After a power cut, a replica's store can be one entry ahead of the commit that its log has saved. An override then sets that sound disk aside, since it cannot tell such a store from a copy of another line, and the shard has one copy until the refill ends. Seeds 1002663 and 1003245 began so.
- One of about 300,000 walks of package `raft` never comes to rest. Three blank disks hand each other a history from before version 5 that the map has given up, and each discards it in turn. The walk moves them in step, which real replicas need not do.
