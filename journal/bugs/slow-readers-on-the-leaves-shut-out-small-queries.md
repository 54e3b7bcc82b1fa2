# Slow readers filled the leaves, and small queries were refused

**Class:** promise. **State:** fixed.

**Found by** a model that tested the query tree independently.

**How it showed.** A root, 2 mids and 4 leaves had 64 MiB each. 22 clients read stepped exports at 100 KB/s. Then 19 of 20 queries for one series' newest value got 429 from a leaf, while the root had room.

**Cause.** Only the root could run a small query on Work memory. Lower tiers took only Pinned memory, and a leaf's floor for a stepped export is larger than the root's, so the leaves filled first.

**Fix.** If a lower tier refuses a query that has sent nothing, the root runs it again as it would if it were full itself: for a second at most, and into a buffer of 320 KiB. The request now says so, and each tier then uses Work memory.
The field is set only in that second run. An older release refuses requests with fields that it does not know, so sending it with every small query would have spoilt a rolling upgrade.
None of the 20 queries is refused now. A large query that a leaf refuses may get its 429 a second later than before.

Storage nodes do not get the field. They hold some 40 KiB for a slow reader, so they fill long after the leaves.

**Test.** `TestASmallQueryPassesFullServersBelowTheRoot` in `internal/dev/treesim`.
