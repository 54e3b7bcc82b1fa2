# A nearly full disk refuses the deletion that would free it

**Class:** hang. **State:** open.

**Found by** a model that tested the store independently, while it ran random edits against a reference on disks that were kept nearly full.

**How it showed.** Three replicas had 20 MiB free each, and one day of 30 MiB. They took writes, but had no room to purge that day.
After 4,096 deletions of one meter's hour, every further deletion got 503 after 10 s, also that of the whole day with the selector `*`, which is the manual's way to make room.
The error said that the leader "is slow or lacks a follower" and that both followers gave "no answer", while all three were ready.
With only 1 MiB free, the same deletion succeeded and freed 30 MiB. Reads and writes went on throughout.

**Cause.** `admitDeletion` answers `ErrBusy` unless the store is `Full`, and only then comes to the exception for `*` and to the error that names the disk.
But a purge cannot run as soon as its segment is larger than the spare room, which is up to a day of data earlier. `Busy` carries no text, so the server reports its last probes.

**Fix.** None yet, for lack of time. `purgeObstacle` already tells this state from purges that are merely slow, and `admitDeletion` could ask it.

**Test.** `TestAWholeDayCanBeDeletedWhileDeletionsWaitForRoom` in `internal/storage/store`, marked as expected to fail.
