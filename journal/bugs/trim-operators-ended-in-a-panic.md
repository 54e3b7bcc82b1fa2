# The operators `</` and `>/` ended in a 500, or in a 503 that blamed the servers

**Class:** promise. **State:** fixed.

**Found by** a model that compared the parser's words with the engine's.

**Cause.** Prometheus 3.16 parses them without a flag, to trim native histograms. The compiler took any operator that the parser gave it. The root then called a nil function, and leaves took the operator for a later release's, so their parent tried spares for 15 s.

**Fix.** The compiler refuses an operator, an aggregation or a function that the engine's own tables lack, with 400. Prometheus gives an empty result for floats, but nobody means that.

**Test.** `TestEveryWordOfTheParserIsAnsweredOrRefused` in `internal/promql` takes its words from the parser's tables, so it meets a new one when the library is updated. It found no others.
