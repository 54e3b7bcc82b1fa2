# A gap named another team's series

**Class:** security. **State:** fixed.

**Found by** an independent tester (a model), in release cb4f9845.

**How it showed.** Three shards lost their quorum during a limited token's partial export. In the trailer, their gaps began `after` series outside the token's scope, with all their labels.

**Cause.** A scan that has found nothing for 80 ms reports the key that it stands at, which it has only passed over. That key became the stream's cursor, and so the gap's position. The reports themselves also reached the client, in `native` frames.

**Fix.** For a limited client, the root sends those reports without a key, and gives each gap the position of the last record before it. That marks the same gap. It is done at the root, since a skipped key also reaches a gap through the cursor at which any tier opens a stream again.

**Test.** `TestNoRecordNamesASeriesOutsideItsScope` in `internal/dev/treesim`, and `TestSkippedKeysCanBeHidden` in `internal/link/feed`.
