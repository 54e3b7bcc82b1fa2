# Failures that nobody has explained yet

**Class:** hang. **State:** open.

**Found by** the simulations, and by the developers (models) in long runs.

**How it showed.** Most were seen only in long runs.

- With an archive, `backup --keep` exits with 1 beside a replica that is down. It does so too beside an idle spare whose disk has died, since that cannot say what its `overridden` folder holds; stopping the spare ends that. It keeps the files, so nothing is lost.
- 11 of 47,500 schedules of `TestHealing` failed, and 1 of 49,500 of `TestGrowing`. Healing's seeds 558, 2033564 and 2033897, and Growing's 1096257, ended "never whole". Seed 2020646 is unexplained, and nine failures were not read, so they could be losses. The simulations have changed since, and those seeds may now run other schedules.
- Seed 1 of `TestGrowing`, which CI runs, has failed twice by chance. The one trace ends "never whole": a founder had died, the shard was overridden and split, the map went back twice, and an operator rebuilt it and overrode both shards. All six replicas were then ready and level for five minutes. That schedule grows to three shards, so the likely cause is [a rebuilt map that refused every growth](a-rebuilt-map-refused-every-growth.md). No replay has failed, so that is not proven.
- One schedule of healing lost a write after the map had gone back. A change to the simulation that forbade that order of faults was never reviewed, and is left out.
- One of 13 rolling restarts gave 503s, on a machine at a load of 440. So did `TestRollingRestartOfStorageFailsNoWrite` once at about 300: ten writes had taken 13 s, and a running leader lost its term, which left a write's outcome unknown beside a deletion. One benchmark of backups hung. One replica's excerpts were still due after 90 s.
- In one run of the end-to-end tests at a load of 350, a storage node ended with no line in its log (`TestAnAnswerThatIsUnderWayAtMidnightEndsAsItBegan`), and a cancelled export sent one finished file again (`TestAnOperatorSeesTheJobAndCancelsIt`).
- `TestPageInBrowser` once waited 30 s in vain for the page's refresh, under the race detector at a load of 270. We suspect a starved browser, but have not shown that. CI now runs it once, unchanged, and not a second time with the detector.
- In another such run, an override of three empty disks exited with 1 (`TestAnAcknowledgedLossIsNoLongerNamed`). Nodes stood still for seconds. The reasons were on standard output, which the tests now print.

**Cause.** Unknown, but for the first: `--keep` needs each replica's word on what it reads.

**Fix.** None yet.

**Test.** None is expected to fail.
