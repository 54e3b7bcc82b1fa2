# Compiling one selector took minutes

**Class:** hang. **State:** fixed.

**Found by** a model that tested the guards on requests independently.

**How it showed.** `meter=~"[a-p][a-p](x)(x)..."` with 60,000 groups kept a root busy 40 s after its client had left. With 14,000 groups in a deletion, the shard refused writes for 18 s.

**Cause.** Prometheus's matcher lists a pattern's 256 strings by copying each once for every part. Its PromQL parser builds that matcher for each pattern, with no context.

**Fix.** The parser is given the text with `=` or `!=` in the place of `=~` and `!~`, and the types are put back in its result. Positions in messages stay as they were. Placeholders for the patterns
would have moved them, or needed a unique text within two quotes. Roots now only parse patterns, and storage nodes compile them in [bounded time](../matching-with-a-table.md).

Reading `regexp/syntax` for the same mistake gave four more texts whose time outgrows their length: deeply nested groups, two alternatives with a long common run of wildcards, many `[:` in a class,
and many ranges beyond ASCII that ignore case. One pass over the text now refuses each by name, before the parser runs. Those four were read, and not timed.

**Test.** `TestParseExprAgreesWithPrometheus`, `TestTextsThatAreSlowToParseAreRefusedByName` and `TestCostBoundsWhatEachStepAllocates` in `internal/model/selector`.
