# A small query with many selectors is refused by a full server

**Class:** promise. **State:** open.

**Found by** a model that fixed [the memory of a small query's operators](a-small-querys-operators-found-no-memory.md).

**How it showed.** Fifty slow readers had filled a root of 64 MiB with four leaves. An instant query that added 8 selectors of one series each was answered, and one of 16 got 429.

**Cause.** A small query runs on Work memory there, of which 6 MB were left. But it asked for its whole floor, which covers the worst case for every selector: 6.5 MB for those 16.
We first blamed the windows, one for each selector and child. They were only 1 MB of that. Folding each stream took 4 MB, enough for long keys and blocks of 1,536 steps.

**Fix.** It is partial. If the floor does not fit, the brief run begins with that of one selector. Each further one reserves its windows while they are open, and what its steps and keys take to fold.
If Work memory runs out, the run gives up, and the query keeps its place in the queue. A query whose floor fits runs as before. On that server, 96 selectors now pass, which even an idle one used to refuse.

The cost: for up to a second, a query that used to wait may now hold the Work memory that is free.

**What is open.** Operators do need memory for each step. In the tree's simulation, with 128 steps on such a root, the limit rose from between 12 and 16 selectors to between 48 and 64.
With 1,536 steps or more, the floor was about right, and little is gained. More Work memory would be taken from writes. A larger server allows more selectors.

**Test.** In `internal/dev/treesim`: `TestASmallQueryWithManySelectorsPassesAFullServer` and `TestAQueryThatOutgrowsItsBriefRunWaitsInTheQueue`. `TestASmallQueryThatOutgrowsWorkMemoryPassesAFullServer` is expected to fail.
