# Tests failed by chance on a busy machine

**Class:** flaky test. **State:** fixed.

**Found by** CI, and by repeating tests at a load of 100 to 800 on 32 cores. Four other such failures were bugs of the product: [a mend that never came](spares-copy-damage-that-a-replaced-replica-could-mend.md), [two silences that nobody had observed](a-silence-that-nobody-had-observed-counted-as-long.md), and [a duel of placers](two-placers-overtook-each-other-in-step.md).

| Test | Cause | Fix |
|---|---|---|
| `TestCostlyRelabelsKeepToTheBudgetAndCanBeCancelled/many_groups`, in 10 of 820 runs | Its query is refused at once, so its second fell into the cluster's start. Nodes then still ask the map, which is being moved, and such a call holds 8 KiB until the disks have synced. | It first waits until the same check passes without a query. The limit stays. |
| `TestStripes/retired` | If the first frame takes 100 ms, a heartbeat brings the headers before the export can be joined. The client joins only after 8 MiB, but the test did so at once. | It joins after the first frame, which it now always delays. The format's description says when to join. |
| `TestABackupWritesLittleMoreThanTheNewDay`, `TestASplitUploadsNothingAndAParentsFileRevivesNothing`, `TestAnOperatorSeesTheJobAndCancelsIt` | A slow task got a rival, as it should, and both uploaded the file. | An upload is left out of the count only if it was abandoned and another had the same bytes. |
| `TestTheStoreIsKilledOrFrozen` | Probably a shared socket. SeaweedFS's parts talk through sockets in `/tmp` that are named after ports, which other network namespaces may use too. The volume server connected before its master listened, and never joined it. At about that time another run's store failed every write. | The sockets' names are claimed with the ports. |
| `TestHeirsSetAsideWhatTheirParentGivesUp/damage` | One replica was flushed before it had the write. It had no file to damage, and mended the others. | The flush waits. |
| `TestARefilledStoreTakesNoRoomThatItHasPromisedToWrites`, in 14 of 240 runs | The same. The late sample then took 32 KiB of a new memtable, which counts against the disk. | The same. |
| `TestMemoryIsBounded/many_series` | A concurrent collection counts as live what the store's jobs allocate meanwhile, up to 6 MiB. It read 8.3 to 13.5 MiB, and collections that stop the world 7.5 to 8.7. | The test runs with those. Its limit stays 12 MiB. |
| The mutant "an attachment outlasts a write" | Only the random model checked the rule, and few of its histories get there. | A scripted case. |

**What was hard to see.** The cancellation looked like a race between a refusal and the opening of scans, but 200 bursts of that query on a running cluster were all freed within 0.2 s. The amounts that were held gave it away: each was 8,192 bytes plus the length of a request to the map.
The stripes passed over 3,000 runs under load. Reading the code found the cause, and a delay of the first frame then failed the test at once.

**Other mutants.** We counted the histories that catch each mutant of a verdict. Five were caught by only 1 to 14 of 80, and now have scripted cases, as have all of the archive's. The others are caught by 18 or more, and those of growing and healing by 21 or more.

**The calendar.** Fifteen packages with recorded files or fixed dates ran with Go's clock and file times four years ahead. Two tests failed, both only because `date` and MinIO kept the true time. No certificate is stored with the tests.
Tests of real processes now wait for a midnight that is up to 18 minutes away in CI, since a package can take longer than ten.

**Left as it is.** `TestShortRun` requires a saved write a second. At a load of 300 it had 160 in 215 s, with every promise kept: most of its writers hang up within half a second, and 629 got no answer. The writers run for only 30 s or so, while the rest of the run grows with the load. At a load of 190 it has four times what it needs. A lower bar would ease a fault test.
`TestAReplicaThatMissedEditsRevivesNothing/frozen` failed once, when replacing a frozen leader took over 3 s, after which a deletion fails as documented.
`TestAnOperatorChoosesBetweenTwoFoundings` once failed for an unknown reason, and repeating it has not shown that again.

Two more mutants survived one run of CI. The story for "damage is no loss" caught it in only 2 of 14 runs: in the others the disk was kept for another reason, which we did not trace. That rule now has a case of its own.
"An override freezes replicas that are about to restart" was caught only by seed 0, in 7 of 8 runs. Its test now runs that seed eleven times, and still needs a scripted case.
