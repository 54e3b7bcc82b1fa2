# Tests depended on the machine's speed and on the hour

**Class:** flaky test. **State:** fixed.

**Found by** three runs: all tests on 16 cores at a load of 300 to 500, all tests on two shared cores, and the tests that name days with their clock set to midnight.

| Test | Cause | Fix |
|---|---|---|
| `TestAlertRules` | A placer serves its metric only after a round of calls that has seen the map. | The test waits for the metrics. |
| `TestBackupRestoreAndMove` | The comparison of clusters leaves out the last ten minutes, which after midnight held all of the test's differences. | One more difference lies at noon. |

All tests of real processes now wait for a midnight that is near, as those of retention did. CI runs them apart from the simulations, which use every core.

Those runs also failed `TestTheClientWorksBehindProxies`, `TestCostlyRelabelsKeepToTheBudgetAndCanBeCancelled`, `TestAllLoadsTogether` and `TestShortRun`.
The first answer was to give each more time, or to excuse waits for the disk. That eases fault tests, so it was taken back, and they keep their limits.

Repeating found nothing else: 45,242 runs of 620 tests of the tree, the links, the HTTP API and the transfers passed, and 14,277 runs of 625 mutants were all caught by the expected symptom. The costliest tests and mutants ran only once.
