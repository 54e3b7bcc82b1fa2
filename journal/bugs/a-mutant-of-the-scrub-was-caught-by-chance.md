# A mutant of the scrub was caught only by chance

**Class:** flaky test. **State:** fixed.

**Found by** a run of CI.

**How it showed.** The mutant that compares replicas across an edit passed its test, in 7 of 8 further runs too.

**Cause.** It shows only if two edits fall between three tallies. The test had one sender, which waited for each answer.

**Fix.** The test goes on with four senders that replace at once. With five simulated minutes of that, the mutant failed our first 16 runs, but escaped 9 of another model's 89. With twenty it failed 60 of 60. The mutant now has [a directed test](mutants-were-caught-by-chance.md).

**Test.** `TestTheScrubSeesNoDifferenceInWritesAndEditsUnderWay` and `TestTheScrubDoesNotCompareAcrossAnEdit` in `internal/storage/replica`.
