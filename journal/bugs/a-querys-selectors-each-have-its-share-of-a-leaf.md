# Each selector of a query has the whole query's share of a leaf

**Class:** promise. **State:** fixed.

**Found by** a model that fixed [the refusal of queries that never fit](a-query-that-never-fits-kept-others-waiting.md).

**How it shows.** The manual allows a query 40% of a ledger. In the tree's simulation, a sum of four selectors pins 74% of a leaf's 6 MiB. A sum of twelve can never fit there, but is told to retry while others hold a third of the Pinned memory.

**Cause.** Each selector is a stream of its own, with its own floor and limit. A leaf learns of a query's streams one by one, so it knows what they need only up to the first that it refuses. It calls the refusal final only if that sum is above seven eighths of its Pinned memory.

**What failed.** Two fixes were tried as prototypes in the simulation, on a leaf of 64 MiB with 4,000 series of 128 samples. One reading of those is a million samples from two replicas.

| Attempt | Result |
|---|---|
| Divide the tables by the number of selectors, and allow as many times the passes | One large `sum by` beside eleven selectors of one series read 10 million samples, not 1, since the plan cannot know which selectors are large. Twelve large sums ended, where today they are refused, but read 610 million and still held 61% of the ledger. |
| Above 40%, park the query's streams that wait for credit | A parked sum loses its table, and computes it again for each window. Four large sums read 35 million samples, not 55, and twelve ended after 725 million. It frees no floor either, and a stream that gave up its floor could no longer count on advancing. |

Neither keeps the limit, because floors alone pass it: each is 1.1 MiB for one shard, so twelve selectors without any table hold over 40% of that leaf. That query completes today, and a limit on the sum would refuse it.

Nor does the number of selectors show that a query never fits. A short stream ends before the next one opens, so 96 selectors of one series each pass that leaf.

**Fix.** A request states how many streams its query may open, and the first reserves the floors of all (`internal/query/guests.go`). They may take 40% of the ledger, and the operators of all streams another 40% together.
Each selector's tables are smaller now. A query whose floors pass the share is admitted stream by stream, and refused for good once its open streams pass it, or find no room.
Refusing it at once was simpler, but a leaf of 64 MiB with two shards then took no sum of ten selectors of two series each, where fd531f7c answered sixty.
Two selectors are exempt from the limit on floors. A ratio cannot be asked for in parts, and the simulation's leaves of five shards refused one.

**Test.** `TestAQuerysSelectorsTogetherKeepToItsShareOfALeaf`, `TestSelectorsWithLittleToSendNeedNoRoomOnALeafAtOnce` and `TestAQueryThatNeverFitsIsToldSoByABusyLeaf` in `internal/dev/treesim`, and `TestTheOperatorsOfAQuerysStreamsShareOneLimit` in `internal/query`.
