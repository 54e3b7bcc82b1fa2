# A small query with many selectors is refused by a full server

**Class:** promise. **State:** open.

**Found by** a model that fixed [the memory of a small query's operators](a-small-querys-operators-found-no-memory.md).

**How it shows.** In the tree's simulation, a root of 64 MiB with four leaves has no Pinned memory left. A sum of 8 selectors of one series each is answered, and one of 16 gets `memory_budget`. At a full leaf of that size, 32 pass and 64 do not.

**Cause.** A query's floor has a window for each selector and child, whatever they will carry: 6.5 MB for those 16. A small query runs on Work memory, which cannot hold that beside full Pinned memory.

**Why it is open.** More Work memory for it would be taken from writes. Smaller windows for a brief run would only move the limit, and change what each tier may send; that was not tried. A larger server allows more selectors.

**Test.** `TestASmallQueryWithManySelectorsPassesAFullServer` in `internal/dev/treesim`, expected to fail.
