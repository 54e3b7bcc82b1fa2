# A run that found a night fresh left an older run to publish deleted readings

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** In a bucket, job A had read a faulty late reading, and was held up. The operator deleted it, and ran the job again, which said "is fresh". A then published the reading. Both exited with 0.

**Cause.** A run that only reads took the place over only if a commit was recorded. A run that was still reading might have recorded nothing but its name, just like one that had ended.

**Fix.** A run records its checkpoint before it reads a sample, and a place with one is taken over before any verdict. That holds for single files too, whose record was not read at all. It costs a run that writes one more request; a quiet folder costs none.

**Test.** `TestARunThatFindsANightFreshTakesOverFromAnOlderOne` in `internal/dev/e2e/bucket`.
