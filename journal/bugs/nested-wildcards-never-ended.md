# A regular expression of 103 bytes ran for ever

**Class:** hang. **State:** fixed.

**Found by** a model that tested the guards on requests independently.

**How it showed.** `serial=~".*0(.*0( ... .*z))"`, 20 groups deep, on values of 48 digits. As a deletion it got 204. The next repeated write then stopped all three replicas, and did so again after each restart.
As a query with the read token it held a core and its memory on each replica for good, and eight of them ended all reads on nodes of 64 MiB.

**Cause.** A match was taken to cost its instructions times the value's length, as in RE2, and short ones went to Prometheus's matcher. For this shape that one backtracks over every occurrence of the literal: about 10^13 steps for each series.

**Fix.** Nothing runs Prometheus's matcher any more: see [matching with a table](../matching-with-a-table.md). That covers queries, deletions, `colocate` and restores, which all use `selector.Compile`.
It applies no limits, so a store that holds such a deletion starts and serves. Prometheus's parser also ran each pattern on the empty string, and no longer sees any.

**Test.** `TestNestedWildcardsEnd` and `TestEveryKindOfMatcherAgreesWithPackageRegexp` in `internal/model/selector`, and `TestAStoreThatHoldsACostlyDeletionStartsAndTakesRepeatedWrites` in `internal/storage/store`.
