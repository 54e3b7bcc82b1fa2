# A small query with many selectors is refused by a full server

**Class:** promise. **State:** fixed.

**Found by** a model that fixed [the memory of a small query's operators](a-small-querys-operators-found-no-memory.md).

**How it showed.** Fifty slow readers had filled a root of 64 MiB with four leaves. An instant query that added 8 selectors of one series each was answered, and one of 16 got 429.

**Cause.** A small query runs on Work memory there, of which 6 MB were left. But it asked for its whole floor, which covers the worst case for every selector: 6.5 MB for those 16.
We first blamed the windows, one for each selector and child. They were only 1 MB of that. Folding each stream took 4 MB, enough for long keys and blocks of 1,536 steps.

**What failed.** One fix was built, tested and taken out again. If the floor did not fit, the brief run began with that of one selector, and each further one reserved what it turned out to need. On that server 96 selectors then passed, and in the simulation, over 128 steps, 48.
A model that tested it independently found it worse than the bug, in one run each against a build without it:

| On a full root of 64 MiB | Without | With |
|---|---|---|
| Queries of one selector that succeed in a flood of mixed ones | 66% | 18% |
| The 99th percentile of writes | 0.04 s | 0.11 s |
| A query of 64 selectors | not run | 422, as if it could never fit, though an idle root answered it |

Large queries took the Work memory that small ones and writes need, and often gave up all the same. More Work memory would be taken from writes too. A larger server allows more selectors.

**Fix.** The root sizes each fold by the query's steps, and a long key is paid for when it comes. With more than four selectors, the windows too start at two records. Over 128 steps a fold takes 47 KiB in place of 256, and a window 4 in place of 16.

**Test.** `TestASmallQueryWithManySelectorsPassesAFullServer` in `internal/dev/treesim`.
