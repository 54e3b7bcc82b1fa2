# Keys that are lost on all three replicas cannot be given up

**Class:** hang. **State:** fixed.

**Found by** a model that read [the rule for giving up samples](../giving-up-damaged-samples.md) beside its code.

**How it showed.** In the simulation, the same block of a table was damaged on all three replicas. The status said "no peer can supply the keys", and the replica stayed unready. An override was taken and did nothing. Deleting one of the series did not help either.

**Cause.** Only the mend of a segment can accept a loss. That of a table needs every series that the table held.

**Fix.** The case above needs no override now, and loses nothing. A table's postings list every label of every series, so the keys that no peer supplies are put together from those. Each must be in the table's tree of IDs, and the count must be right.
On real processes, with the first page of keys damaged on all three replicas, they used to stay unready. Now they mend it, and export all 200,000 samples.

Each replica may also have lost the postings or the IDs of those series, as when the whole file is gone on all three. Then [one store gives the series up](../provisional-mends.md#keys), and the others copy it.
Two other ways were worked through, and not built:

- *Drop the series through the log,* as a sweep does. A seal needs the table, so under writes the memtables fill, and the store never reaches that entry.
- *Each store drops them by itself,* as it does samples. A store that has done so gives a returning series a new number, and one that has not gives it the old one. From then on the same command would name different series on them.

**Test.** `TestKeysThatAreDamagedEverywhereAreRebuiltFromThePostings` and `TestAnOverrideGivesUpKeysThatNoReplicaHas` in `internal/storage/replica`, and `TestLostKeysAreRebuiltFromThePostings` in `internal/storage/store/table`.
`TestAStoreThatGoesOnAloneGivesUpKeysThatNoReplicaHas` in `internal/storage/store` damages the whole table.
