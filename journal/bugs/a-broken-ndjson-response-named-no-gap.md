# A broken ndjson response never named its missing shard

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the query tree independently.

**How it showed.** A client read ndjson with `allow_partial` while one of four shards was down. The root restarted, the shard came back, and the client went on with `after` as the manual said. It had 3,540 of 4,000 series, under a trailer that said `complete`.

**Cause.** In ndjson only the trailer named gaps, and a broken response has none.

**Fix.** A line names each gap, no later than the first line that the gap affects, and the manual says to keep them and to send `skip_shards`. It is a field of a series' line: a line of its own would break clients that take the last line's `metric` as `after`, and an error line does not come from a root that is killed. A client that ignores the field still sees only the last trailer, which covers its own response. The server keeps nothing between the two requests, so it cannot do more.

**Test.** `TestALineNamesAGapBeforeItIsPassed` in `internal/httpapi/export`.
