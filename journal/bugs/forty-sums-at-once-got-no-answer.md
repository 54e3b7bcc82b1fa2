# Forty sums at once got no answer

**Class:** hang. **State:** fixed for one root, and open for several.

**Found by** an independent tester (a model).

**How it showed.** On query servers of 128 MiB, 40 viewers each asked for a sum of 20,000 groups that took 0.35 s alone. They got 0 to 25 answers a minute, where four viewers got 240.

**Cause.** A leaf admitted queries for as long as their floors fit, and 40 floors of 1.3 MB were all that it had. No table of groups could then grow, so every query read its shards in dozens of passes. Only the root's tables took turns.

**Fix.** It has three parts.

- A root runs only as many queries at once as leave the leaves half of their memory. At 2 GiB that is still 40, unless the queries have many selectors.
- On a leaf, the oldest query's tables may take all that is free, and younger ones wait in place of taking more passes. All leaves use the same order, so they cannot deadlock. A query loses its turn after 2 s without work, as with a slow reader, or after 30 s.
- While queries wait there, a leaf whose floors take half of its memory refuses younger ones, since there may be many roots.

We tried the second part alone first. It gave 2 answers a minute, since the floors left the oldest query nothing either. A fixed turn of 5 s then failed on a busy machine, where one query took half of that.

**Test.** `TestACrowdOfSumsDoesNotMultiplyTheWork` in `internal/dev/treesim`. With 24 viewers and leaves of 64 MiB, a query read 19 times the samples that it reads alone, and now 1.1 times. Through two roots it reads 2.3 to 4 times as many, and not 20. Nearly all of that is the second run as a small query, which follows each refusal by a leaf. A root makes only a few of those at once. The test first allowed two roots 8 times the reads, and then met 9.6 in CI. `TestACrowdOfSumsThroughTwoRootsDoesNotMultiplyTheWork` now holds them to the limit of one root, and is expected to fail.
On real processes we could measure only on a shared machine at a load of about 200, where one query took 2.5 to 6 s. The 40 viewers got 8 and 9 answers in a minute, where one after the other would have got 10 and 24. Before the fix they got 0 of 26. A quiet machine has not been tried, nor have larger leaves.

**Cost.** On a leaf that is short of memory, a query with a modest table waits behind older ones, where a few passes would have been quicker.
