# A night whose look-back passed the retention was never refreshed

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** With 90 days of retention and three days of data, `kw / on(meter) last_over_time(rating[1y])` kept a corrected peak for good after its first midnight. The job and `verify --server` exited with 0.

**Cause.** Once the cutoff had moved, any export that reached back past it counted as expired, which passes. Nothing recorded whether it had read a sample there.

**Fix.** The manifest records the tally of the input for each day that has any. Then:

| Samples that it read have expired | The rest has changed | The job |
|---|---|---|
| No | | compares and refreshes as usual |
| Yes | No | leaves it, as the best copy |
| Yes, or unknown | Yes, or unknown | compares the results; if they differ, it fails and names `--overwrite`, and `verify` exits with 4 |

Our first idea was to record only the time of the earliest sample. But then a job whose `--last` reaches the cutoff would fail every night, for the one night whose first minutes look back into the expired day. Only the tallies tell that from a correction.
For the same reason a night of the last release, which has no such record, still passes as expired on its last day before the cutoff.

**Cost.** A job with steps and `--if-changed` asks for the days' tallies before and after an export. Empty stretches are halved, so a year without samples costs a few tallies. A night that looks past the cutoff is computed again at each check, where it was skipped. A second tester measured 18.7 s in place of 0.5 s for three nights of 20 meters with a year's look-back, since a full year was halved down to its days, one tally after the other. Short stretches are now asked for by day, several at once, and only once if the whole input has not changed. That job then took 3.7 s, on a busy machine.

**Test.** `TestANightThatLooksFarBackGetsItsCorrections` in `internal/dev/e2e/retention`.
