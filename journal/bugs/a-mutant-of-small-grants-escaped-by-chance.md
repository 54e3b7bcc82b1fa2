# A mutant of small grants escaped by chance

**Class:** flaky test. **State:** fixed.

**Found by** a run of CI.

**How it showed.** With the news of writes cut from small grants, the root heard of the writes all the same. The test failed, but for a pause, which is not that mutant's symptom. In 10 further runs it showed the symptom.

**Cause.** The simulation is not deterministic, and one grant that happens to be large brings the news too.

**Fix.** At first that mutant got three runs, of which one had to show the symptom. It now has [a directed test](mutants-were-caught-by-chance.md). The simulation of the sound code is unchanged.

**Test.** `TestASmallGrantBringsNewsOfWrites` in `internal/link/transport`.
