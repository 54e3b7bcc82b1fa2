# A backup that was unpacked, or packed by zstd, no longer counted as one

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested [the fix for gzipped backups](a-gzipped-backup-lost-its-manifest.md) independently.

**How it showed.** A series was deleted between two backups. After `gunzip *.ndjson.gz`, the restore of `*.ndjson` brought it back, with exit status 0 and no note. So did that of `*.zst` after `zstd *.native`, which keeps its source.
An export of another query also replaced a file that had been gzipped, without `--overwrite`.

**Cause.** The manifest was looked for in one direction only, only while the former name was free, and not by an export's guard.

**Fix.** A file without a manifest takes that of any name which differs by `.gz` or `.zst`. If a file still has that name, the two must unpack to the same bytes, since it may be a later export.
Taking the manifest unseen would have failed last night's `x.gz` beside tonight's `x`. The comparison reads both files each time that one is opened, but stops at the first difference. In a bucket, a file without a manifest costs two more requests.

**Test.** `TestAFileThatWasUnpackedKeepsItsManifest` and `TestAPackedCopySharesAManifestOnlyWithItsSource` in `internal/format/files`, and `TestAFileThatWasPackedLaterIsStillGuarded` in `internal/transfer/export`.
