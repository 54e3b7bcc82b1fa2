# One bad file costs only that file

Testers found a dozen ways in which one lost, cut or frozen file spoiled a backup or a restore. Each caller had its own idea of "lost", and took the lack of an error for success.

## A class for each error

`s3.ClassOf` decides once. The first two classes travel as a fault's reason, and checksums and folders give them too.

| Class | Such as | A restore | A backup |
|---|---|---|---|
| Lost | `NoSuchKey`, 416, a wrong checksum | Names it, goes on, and permits a take-over | Writes it anew |
| Unreadable | `InvalidObjectState`, a disk's error | Names it and goes on | Writes it anew if it must read it |
| Denied | `AccessDenied` | Stops, unless a listing shows an attached file missing | Stops |
| Throttled | `SlowDown`, 429 | Tries again | Tries again |
| Unknown | An outage, a short body | Tries again, then stops | The same |

A file that states another version than the catalog which names it counts as damaged, since no checksum covers the version.

## Not done is the default

An `outcome.List` gets an item for each day and task before the work begins. One that nobody ends is reported as not done. The exit status, the words "nothing else was left out" and the record for a take-over all come from that list.

## What `--keep` proves

A listing shows names and sizes, so every run can afford one for each day. It does not show a flipped bit. Reading everything each night would, but a fleet's backups are petabytes.
Damage matters to `--keep` only where a good copy is about to go: in a day of which the old backup has a file that its successor lacks. So only the successor's new files of those days are read.

If they are damaged, the old backup stays until the damaged one is too old as well, which needs no operator. If the latest backup has the damage too, the command makes a second backup that rewrites the day. Failing instead would have failed only once, since the next run cannot see a flipped bit.

A frozen file of the right size counts as sound. Otherwise the usual lifecycle rule would stop `--keep` for good.

## What remains

- A flipped bit in a file that all backups share is found only by `verify`, by a restore, or by a patch that reads it.
- Nothing ran against Amazon's store.
