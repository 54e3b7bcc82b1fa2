# Taking a replacement back

A file and its manifest, or the parts of a folder that must stay, cannot be replaced in one step. A kill or an error between the steps [could lose both exports](bugs/a-failed-publishing-destroyed-both-exports.md).

| Option | Verdict |
|---|---|
| Guess the state from the names that are there, as before | New and old parts have the same names, so a half replaced folder cannot be read from them. |
| Record the commit, and then only go forward, as in a bucket | A rename that keeps failing leaves no whole export, and a new name may need a block that a full disk lacks. A run that exits with 1 would also change `--out`, which the manual rules out. |
| Forward after a kill, back after an error | Both directions are needed in the code, and the next run still changes `--out` when it fails. |
| A link that is switched to a subfolder | One step, but every reader's path would change, and SMB has no links. |
| **Record the renames, and take them back unless the last was made** | Names go back to folders that have just held them. The new export stays sealed, so `--resume` publishes it without fetching it again. |

A bucket must go forward, since a completed upload has destroyed the object that it replaced. A rename destroys nothing.

The whole output, with its manifest, is first gathered under its final names in `_ready`. All earlier files leave for `_earlier` before a new one comes.
Each rename has one end in the staging folder, so that folder shows how far a run has come, and the record is written only once.

An ordinary folder needs no record where the kernel can swap two names (`RENAME_EXCHANGE`). NFS and most FUSE file systems cannot, and take the recorded way with two renames.

It costs one more rename for each part, and up to eight more syncs for an export.
The tests fail each call in turn, once or from there on, and then do the same to the run that mends it.
