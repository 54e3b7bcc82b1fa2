# Mutants were caught by chance

**Class:** flaky test. **State:** fixed.

**Found by** a run of CI, and then by a model that ran every mutant many times.

**How it showed.** CI failed because the mutant "a store is trusted with trailers" passed its test. Others had done so before.

**Cause.** A seed does not fix a simulated schedule: goroutines draw from one source of random numbers, and those that wake at one instant run in any order. A mutant that few schedules catch is then sometimes missed. Even a catch that repeats may be lost when a change to the code deals the schedules anew.

**Fix.** Each mutant's test binary was built once, and run as CI runs it, with `GOMAXPROCS` at 2, 4 or 32 on a busy machine of 32 cores. That made 106,000 runs, and 237 mutants had 100 or more each. These were weak, and now have a directed case:

| Mutant | Before | Now | Caught now |
|---|---|---|---|
| a store is trusted with trailers | missed in 5 of 24 runs | the first try of each file's part is damaged | 300 of 300 |
| an error under status 200 is believed | about 9 such errors in a run | each file's part gets one | 148 of 148 |
| a replica is ready with its own log | missed in 5 of 250, since the test's looks were as far apart as the fault lasts | a look every millisecond | 600 of 600 |
| a roll call does not wait while answers come | missed in 2 of 90 | a test of the roll call alone, tick by tick | 100 of 100 |
| a refill outlasts an override | missed in 1 of 66, by a panic | that was [a bug of the product](a-fetch-that-brought-an-override-crashed-a-replica.md) | 201 of 201 |
| an input or a pump skips or repeats a millisecond (four) | 1, 5, 11 and 18 of 300 schedules | one series with a sample in each millisecond | 56 of 56 in all |
| a spare leaves out the rest of the cursor's block | 1 of 100 schedules | a sum that resumes inside a block | 100 of 100 |
| a replica that has missed an edit is believed | 5 of 300 schedules | it has only a deleted series, and the third is dead | 100 of 100 |
| small grants bring no news of writes | was given three runs | one small grant on one link | 100 of 100 |
| the scrub compares across an edit | needed luck with four editors | the tally's call and reply are each held for an edit | 100 of 100 |
| a fenced replica commits, or vouches for its own fence (two) | first caught at schedule 1,344, and after 95 s of a core | it returns while the leader is cut from the third | 300 and 100, all |
| a salvage ends with a lost page, or leaves the store itself out (two) | 2 of 40 histories | one long series loses a page or a leaf, and no peer has it | 10 of 10 in all |

The first directed case for the missed edit caught nothing: where a value differs, another rule opens the streams again.

These still depend on schedules, with a wide margin:

| Mutants | Margin |
|---|---|
| the replicas' simulation (32) | 1 to 97 of 100 schedules catch each, of 20,000 allowed. No schedule failed with another symptom, so `-failfast` hides nothing. |
| the tree's schedules (4) | 22 to 176 schedules of a run |
| the store's model of a loss (4) | 9 to 13 of 40 histories |
| an export's fault at every step (8) | 4 to 238 steps, as many in each run, for the four that were counted; 3 or 9 subtests for the others |
| Raft's walks (21) | A seed does fix a walk. The rarest show in 9 to 12 of 200,000, so the limit is now 2,000,000. |

"A scan lets the monitor sleep" needs real time and Go's runtime, and was caught in 96 of 96 runs. The four that start real processes were caught in 5 of 5 each. Counts like these cannot rule out a miss in some hundred runs. What did foretell misses was a failure whose figures varied from run to run, near the test's limit.

The sound simulations require that some events happen. `TestRequestsThatGoWrongAreMadeAgain` had only 7 flipped bits in a run, and now makes its two rare events itself. The rarest that remain are an undone commit in the export's schedules (10 to 17 in each of 13 runs) and a refill that copies damage in the replicas' (23 in one run).

**Test.** `go test PACKAGE -run Mutants -mutants`, in each package that has a `mutants_test.go`.

**Afterwards** two more survived a run of CI, each just after a change nearby. Once replicas shared their lineage, a peer could supply the one that a mutant had not begun. And a refilled store that had no reserve passed its test in the shard's simulation, probably since a checkpoint had made one first.
Both now have tests that look at the step itself: `TestAnOverrideIsRecordedBeforeItHasAnyEffect` and `TestAStoreThatOpensWithoutItsReserveMakesOneAtOnce`.
Histories have since replaced this mechanism and its tests. The promise is now checked by `TestAReseedOutlastsACrashAtAnyStep`.
