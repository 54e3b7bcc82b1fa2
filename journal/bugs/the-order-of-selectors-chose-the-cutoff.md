# The order of a query's selectors chose its cutoff

**Class:** promise. **State:** fixed.

**Found by** a model that tested [the one cutoff of a result](../one-cutoff-for-a-result.md) independently. It was a lead from reading the code.

**How it showed.** With `--shard-by` and retention on one of two shards, `a + b` failed with "the earliest start is" where `b + a` was answered. With cutoffs a day apart, the two counted different days.

**Cause.** Each selector reads only its own shards. The first read fixed the cutoff without having met the others'.

**Fix.** If some selector does not read all of the query's shards, the root first probes them, each from the earliest time that the query reads there. That costs such a query a round trip for each different start, and one more for a cutoff that it meets.
Raising the cutoff afterwards would save that, but nothing shows whether the earlier reads counted samples that have expired since.

**Test.** `TestCutoffsAreFoundOnShardsThatANamePicks` and `TestAllSelectorsOfAQueryCountTheSameDays` in `internal/dev/e2e/retention`. The second used to accept either shard's days, and now only the later cutoff's.
