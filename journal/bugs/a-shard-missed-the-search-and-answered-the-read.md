# A shard that missed the search for duplicates, but answered the read, made a wrong answer complete

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the clients independently.

**How it showed.** A counter was renamed, and its two names lay on two shards. One was away for 20 s. With `--allow-partial --shard-wait 8s`, `idelta` of a subquery over both names said `complete`, and lacked the hour of the renaming. It had also waited three times.

**Cause.** A plan asks storage whether its series can come to have the same labels. That search passed over gaps, and so did the one for duplicates behind a filter. The read then waited for the shard anew, and took its series unchecked.

**Fix.** A shard that is a gap in any search is left out of all later ones and of the read, and is a gap of the result. So a shard that returns in between is now missing, where its series were mostly right.

**Test.** `TestAShardThatMissesASearchStaysOutOfAPartialResult` in `internal/promql`.
