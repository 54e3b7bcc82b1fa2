# Some sound tables that went in before now stop

**Class:** promise. **State:** open.

**Found by** a model that tested the fixes to import independently.

**How it showed.** `time,Raum,value`, with rooms that report at irregular moments, asks for `--label-column`. A title that lists a maximum and a minimum with their times, under a header, is refused as a first table. Nothing is saved. The last release took both rightly.

**Cause.** The first has the shape of one meter with a changing status, and the second that of a short table. The last release read those wrongly, in silence.

**Fix.** None. Two rules were weighed and not built. To pass any label whose parts take turns at irregular times would pass the status of a meter that is read by hand. To pass parts that take turns evenly would pass a column of weekdays. A question costs less than a wrong sum.

**Test.** `TestTablesThatLookLikeFaultyOnesNeedNoFlag`, expected to fail, in `internal/transfer/upload`.
