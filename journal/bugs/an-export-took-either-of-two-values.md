# Where two replicas held different values, an export took either

**Class:** wrong answer. **State:** fixed, but for [one case](an-odd-replica-still-shows-in-two-cases.md).

**Found by** a model that followed leads from the storage code. The journal had admitted it.

**How it showed.** As a stand-in for bad memory, A's store came from a copy of the cluster in which one write had the value 999, not 230. Of 40 exports, 13 gave 999 and said `complete`.

**Cause.** A leaf took any two values of a sample for a replacement during the query, without checking that there had been one.

**Fix.** At such a sample the leaf reopens its streams from its cursor, with each pair of replicas in turn, until a pair agrees. That is the value that two hold, and after a real replacement it is the new one.
If no pair agrees, and all streams have opened at the same edit, the query fails and names the sample. All 40 exports now give 230.

Asking only whether the shard has had an edit since the query began would be cheaper, but one edit during an export of hours would then let every wrong value pass.
Never accepting a difference might not end under `import --replace`. So once edits have kept all pairs apart, that query takes either value [for that piece](one-replacement-excused-all-later-differences.md).

The cost is up to three reopenings for each piece that is replaced between the reads of two replicas. Nothing changes where they agree.

**Test.** `TestAValueThatOnlyOneReplicaHoldsIsNeverExported` in `internal/dev/treesim`.
