# An idle store made no excerpt of a forecast

**Class:** promise. **State:** fixed.

**Found by** the store's model test, which was then eased to forgive it.

**How it showed.** A store gets samples of a later day, and then no more writes. When that day comes, the status shows excerpts as due for good, and the nightly job reads the whole segment. Answers are right.

**Cause.** Which excerpts are due depends on the clock if there are such samples. An idle store stops its timer.

**Fix.** The timer goes on while the store has a daily job and samples of the future.

**Cost.** Such a store wakes every two minutes.

**Test.** `TestAnIdleStoreExcerptsAForecastWhenItsDayComes` in `internal/storage/store`.
