# A query from the beginning could not be divided or estimated

**Class:** promise. **State:** fixed.

**Found by** a model that tested [the one cutoff of a result](../one-cutoff-for-a-result.md) independently.

**How it showed.** With retention, `sum_over_time(m[30d])` from `--start 0` worked alone, but failed with "the earliest start is" under `--parallel`, `--parts`, `--estimate` and `--in-cluster`.

**Cause.** A survey evaluates only the last step. It once moved its start there, but now keeps it for `start()`, and so demanded that nothing after it had expired.

**Fix.** Such a request needs only its end to lie after the cutoff.

**Test.** `TestAQueryFromTheBeginningCanBeDivided` in `internal/dev/e2e/retention`.
