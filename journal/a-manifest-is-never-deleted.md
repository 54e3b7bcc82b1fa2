# A manifest is never deleted

[The first commit](one-record-owns-a-prefix.md) in a bucket deleted the old manifest, completed the uploads, deleted the old files, and wrote the new manifest.
It passed 100 schedules with each change, on a simulated store that behaved like SeaweedFS. MinIO, and a proxy that spoiled single answers, showed what it had assumed:

| It assumed | What happened on commit 3d8839f |
|---|---|
| A completion that is answered has happened | Exit 0, with a manifest that named a missing file, and the earlier files deleted. |
| A 4xx is final | One passing refusal, after the manifest had gone, lost both exports. |
| An upload that a listing lacks is lost | MinIO lists only by whole key, so it never got a folder. |
| `DELETE` takes a condition | On MinIO, a dead run's request removed a newer run's manifest. |
| "There is no manifest" is a safe condition | It held again in each later commit, so a dead run's manifest could land beside two exports' files. |
| A file whose name looks like ours is ours | Other programs' files were deleted. |

[Reading each answer](what-a-stores-answer-proves.md) makes the first two rare. But most rows have one cause: the commit began by destroying something, and a state that it had left could come back.

| Option | For | Against | |
|---|---|---|---|
| Keep the order, and check all parts first | Small | An upload can still be lost after the check. Both late requests remain. | Not built |
| A folder for each run, and a manifest that points to it | One write publishes | Breaks `PREFIX/*.parquet`, and `**` counts rows twice. | Not built |
| Overwrite the manifest with a placeholder, in place of deleting it | No `DELETE` | Readers that only wait for the name then read both exports. | For single files, which have no second copy to count |
| **Keep the old manifest until the new one replaces it, and add a guard meanwhile** | The earlier export is whole until its successor is confirmed | Five more requests in a row, when it replaces one | Built |

We had rejected replacing in place, because a crash leaves a manifest beside two exports. The *guard* answers that: a file that matches `*.parquet`, and is no Parquet.
DuckDB and pyarrow stop at it, and so do `sluice verify` and `import`. It is made by an upload, which can be completed only once. A plain `PUT` could arrive late, and spoil a later export.

Each file is confirmed by a `HEAD`: by its size, and by the token that its upload carries as metadata. Until the manifest changes, nothing old is touched, so a commit whose upload is lost is undone.
The open uploads are aborted first, so that no late completion follows. Any other failure leaves the commit recorded. That made a check of the parts before the commit needless; only `--resume` lists them.

A run deletes only what a manifest or the record names. The price is that a prefix which the old commit has left in disorder is refused until somebody tidies it.

100,000 schedules pass, on models of seven kinds of store, with answers that are empty, cut or refused. In them 12,483 runs undid their commit, and 32,514 took up another's. Each new rule has a mutant that fails.

## What it costs

Requests in a row, for 128 files, counted on a simulated store that takes a second for each:

| | Commit 3d8839f | Now |
|---|---|---|
| Before the first upload | 14 | 12 to 13 |
| After the last part, into an empty prefix | 21 | 15 |
| After the last part, over an earlier export | 27 | 21 |

The gain comes from sending up to 256 requests at once, where it was 32. It more than pays for the guard and the confirmations.

An export from the client now surveys its query before it takes the place over. A run with a dead server, another cluster or a mistyped selector had stopped a sound one.

Work is saved once a second, since R2 allows a key no more, and a versioned bucket keeps each version. A job of 6 s had saved 18 times. A single file cannot just wait, since the run that resumes it must know which part numbers
its predecessor may still send. A fixed stride would either hold a fast link back, or use up the 10,000 numbers in a few resumes. So the stride doubles until the second comes first, and is in the record.

## What we got wrong

- **The placeholder could follow its own manifest.** A dead run's manifest arrived just after its successor had looked, and the successor began again with the placeholder. So an ETag came back, which is what late writes need.
  One of the first 3,000 schedules showed it, by the rule that no ETag returns. The placeholder now gives way to its commit's manifest.
- **Two answers that agree were taken for whole.** One of 100,000 schedules cut a manifest twice at the same byte, and an undo put that half back. Where an ETag does not prove the content, the object's size must now agree too.
- **We meant to mend a damaged ETag from the store's list of parts.** But that ETag is the last check that a part holds this run's bytes. So an ETag that is no MD5, and is damaged on its way, costs the new export and never the old.
- **MinIO lists an object whose completion was cut short as a folder.** Only the real store showed that. Such a folder is passed over, and never deleted.
