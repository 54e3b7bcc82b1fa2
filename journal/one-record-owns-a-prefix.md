Replaced by [A manifest is never deleted](a-manifest-is-never-deleted.md) in the order of a commit, and in what becomes of one that cannot be finished. The rest holds.

# One record owns a prefix

A local export is built beside its name, under a lock, and published by one rename. A bucket has neither locks nor renames. cron will start a second *driver*, the client that runs an export, while the first is frozen, perhaps in the middle of publishing,
and the first may wake hours later. A reader must still get one whole export or an error, and the newer export must survive.

| Option | For | Against | |
|---|---|---|---|
| Upload under the final names, and write the manifest last | Simple | A crash leaves old and new files mixed under the old manifest. A slow rival overwrites a winner. | Not built |
| Upload to a staging prefix, and copy | Invisible until whole | The store copies 95 GB, and the copy is no more atomic. | Not built |
| A lease | The older run is left alone | A frozen owner blocks the night, and clocks decide who is right. | Not built |
| **Uploads that are completed only at the end, and a record that changes by conditional `PUT`** | Nothing shows or is copied. The newest run always goes on. | Any request of an older run may arrive late, so each must be harmless. | Built |

The record is `_job.json`. It names the run that owns the prefix, and holds that run's checkpoint or its *commit*: the uploads to complete, the old files to delete, and the new manifest.

## Each late request

| Request | Why it does no harm |
|---|---|
| A write of the record | Its condition names an ETag that never returns, since each version has a sequence number. |
| A part | Each attempt has an upload of its own. A single file's one upload is shared with the run that resumes it, which skips 32 part numbers. |
| Completing an upload | The successor has completed it already, since it finishes a recorded commit before all else. |
| Deleting an old file | Names end in a run's id, so no later export has them. |
| Deleting or writing the manifest | The run reads the manifest, confirms that it still owns the record, and only then sends the request, on the condition of that ETag. |
| Aborting an upload | The run lists the uploads, then writes the record, and aborts only if that succeeds. |

The record alone was our plan, and it is not enough. A driver that froze just before it deleted the old manifest would delete the newer run's. SeaweedFS 4.18 honours `If-Match` on `DELETE`, and so does S3 by its documents.
We test each store's conditions on `PUT`, but not on `DELETE`: a store without them can lose a manifest that way, which is an error for readers, but never a wrong answer.

We could have replaced the manifest in place, and needed no `DELETE`. But a crash would then leave a manifest beside the files of two exports, and a reader that waits for it and then globs would count everything twice.

A commit whose uploads a lifecycle rule has removed can't be finished. So a run checks that before it removes the old manifest, and otherwise drops the commit. Without that, one such commit would block its prefix for ever.

## A single file

Parts must have 5 MiB, and a checkpoint can be due at any byte. The bytes that are too few for a part lie in the record itself. Joining the ranges of `--parallel` would need each one's first and last 5 MiB kept apart. It would gain little, since
one range already fills the client's link. So a single file has one range.

## What the simulation found

It stops a driver before each request to the store, and before each answer: killed, frozen, or killed with the request still on its way. It does the like for a worker, a root and the store, and races up to four drivers at random.
Eleven mutants each break one rule, and each fails.

It found no wrong or lost export, and two leaks. A run that was taken over kept uploads that it had only tried to record; it now reads the successor's record, and aborts what that does not name.
And a request to begin an upload was cancelled with its attempt, which left an upload whose id nobody knew.

SeaweedFS makes its first volume some 15 s after it starts, though it answers small writes at once. Tests that did not wait for that looked like a store that hangs.
