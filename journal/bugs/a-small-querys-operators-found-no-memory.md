# On a full server, a small query's operators found no memory

**Class:** promise. **State:** fixed.

**Found by** a model that read the code, and then shown on real processes.

**How it showed.** Slow readers had left a server of 64 MiB about 100 KB of Pinned memory. A range query for one series' `avg_over_time(m[7d])` got 429 at once, although small queries are promised to pass. In the simulation so did subqueries on full leaves.

**Cause.** A small query [runs on Work memory](slow-readers-on-the-leaves-shut-out-small-queries.md) there, but only its floor did. What its operators needed beyond 128 KiB came from Pinned memory.

**Fix.** Such a run takes what it cannot do without from Work memory too, up to 4 MiB, and for a second at most (`internal/query/evaluate.go`). Tables and workers that only buy speed get none.

A first try on real processes showed nothing, since readers with large floors leave about a megabyte free. It took readers of single shards to fill that.
A query with many selectors can have a floor that Work memory does not hold either: 9 MB on that server. That is [partly fixed](a-small-query-with-many-selectors-waits-on-a-full-server.md).

**Test.** `TestASmallQuerysOperatorsFindMemoryOnFullServers` in `internal/dev/treesim`.
