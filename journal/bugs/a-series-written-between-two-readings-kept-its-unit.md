# A series that was written between two readings of a subquery kept its unit

**Class:** wrong answer. **State:** fixed. It was a hole in [the fix for `last_over_time`](last-over-time-keeps-a-unit-that-came-back.md).

**Found by** the model that made that fix.

**How it showed.** In a test that adds a series before each reading in turn, `last_over_time((label_replace(abs(kw), "__unit__", "kW", "", "") or volts)[2m:1m])` gave the new series with `__unit__`. Prometheus gives it without, or not at all.

**Cause.** The plan reads the marks first, and then the values. A series that only the second reading had was taken to have no mark.

**Fix.** The query now fails with `unavailable`, which clients retry. In 15,000 random expressions without writes, that never happened.
We did not leave the series out, since an aggregation or `topk` may already have counted it in the place of others.

**Cost.** Such a query fails now and then while its series are being created or deleted.

**Test.** `TestASeriesThatIsNewToOneReadingOfASubqueryKeepsNoUnit` in `internal/promql`.
