# Each selector of a query has the whole query's share of a leaf

**Class:** promise. **State:** open.

**Found by** a model that fixed [the refusal of queries that never fit](a-query-that-never-fits-kept-others-waiting.md).

**How it shows.** The manual allows a query 40% of a ledger. In the tree's simulation, a sum of four selectors pins 74% of a leaf's 6 MiB. A sum of twelve can never fit there, but is told to retry while others hold a third of the Pinned memory.

**Cause.** Each selector is a stream of its own, with its own floor and limit. A leaf learns of a query's streams one by one, so it knows what they need only up to the first that it refuses. It calls the refusal final only if that sum is above seven eighths of its Pinned memory.

**Why it is open.** A limit of 40% on the sum would refuse queries that complete today. The right fix tells the leaf how many streams will come, so that they divide one limit and shrink their windows and tables to fit. That needs a new field in the request, and was not tried.

**Test.** `TestAQuerysSelectorsTogetherKeepToItsShareOfALeaf` and `TestAQueryThatNeverFitsIsToldSoByABusyLeaf` in `internal/dev/treesim`, both expected to fail.
