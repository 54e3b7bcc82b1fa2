# Long warnings got a root killed

**Class:** crash. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Twenty series had 30 KB of markup in their label `le`. `histogram_quantile` warned of each and quoted it, which made 3.6 MB of JSON. 200 stalled viewers of that panel got a root of 256 MiB killed.

**Cause.** A plan's notes were limited in number, but not in length, and were in no reservation. All viewers of a shared answer printed them at the same moment, after their last check of the context, so the guard could not end them.

**Fix.** Every note enters a plan through one function, which cuts the middle out of one over 400 bytes. So a plan has 8,000 bytes of them at most. An answer reserves what those take as JSON, and also the warnings that list shards, which grow with the cluster. Sluice's other warnings have a fixed length.

**Test.** `TestNotesThatQuoteLongLabelsAreShortened` in `internal/promql`.

**Cost.** A PromQL answer reserves 96 KB more, and 64 bytes for each shard, until it knows its size.
