# Seats with the same names passed for the same

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** All disks were copied, and a shard was drained to three new machines. Those were switched off, and the rest went back to the copies. Three other machines were added, got the same node names, and took the shard. Once the forgotten machines had booted, an export had none of 300 confirmed samples, and 50 that had been undone.
In a second case, the same drain or growth was repeated with the same spares, and a forgotten empty spare started. The shard's next drain never ended.

**Cause.** The map [refuses a layout of another line](../epochs-of-the-layout.md) that has moved a shard, but it told a move by the seats' names. Those were the same in both lines. So it merged the abandoned layout, with that line's addresses and its record of the shard's roster.
Besides, a shard that had been split off since the return never counted as having gone on until it restarted, whatever its seats.

**Fix.** A shard that has gone on is also contested if both lines have moved it, each by a roster of its own, and a child inherits its parent's record of starts. The forgotten holders then wait with their disks untouched, and the empty spare takes the map's layout.
At first that also shut out a former heir whose child has gone to other nodes, and `TestADiskOfASplitThatARollbackUndidIsKeptAfterAnother` failed. Such a node takes the map's layout too, and sets its disk aside as before.

**Test.** `TestSeatsWithTheSameNamesAreContestedUnlessTheirRosterIsTheSame` and `TestAChildThatBothLinesHaveSplitOffIsContested` in `internal/storage/clustermap`.
