# A nearly full disk refused the deletion that would free it

**Class:** hang. **State:** fixed.

**Found by** a model that tested the store independently, while it ran random edits against a reference on disks that were kept nearly full.

**How it showed.** Three replicas had 20 MiB free each, and one day of 30 MiB. They took writes, but had no room to purge that day.
After 4,096 deletions of one meter's hour, every further deletion got 503 after 10 s, also that of the whole day with the selector `*`, which is the manual's way to make room.
The error said that the leader "is slow or lacks a follower" and that both followers gave "no answer", while all three were ready.
With only 1 MiB free, the same deletion succeeded and freed 30 MiB. Reads and writes went on throughout.

**Cause.** `admitDeletion` answered `ErrBusy` unless the store was `Full`, and only then came to the exception for `*` and to the error that names the disk.
But a purge cannot run as soon as its segment is larger than the spare room, which is up to a day of data earlier. `Busy` carries no text, so the server reports its last probes.

**Fix.** `admitDeletion` now asks, as `purgeObstacle` did, whether a segment with deleted samples is larger than the room for jobs. Then `*` is taken, and any other deletion that is over the limits is told that the disk is full.
In the same case, the deletion of the whole day now frees 29 MiB within 3 s.

**Test.** `TestAWholeDayCanBeDeletedWhileDeletionsWaitForRoom` in `internal/storage/store`.
