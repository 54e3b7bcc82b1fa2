# A backup that was gzipped no longer counted as one

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** After `gzip 1-full.native`, the restore of both backups brought a deleted series back with exit status 0. The restore of the folder failed for want of `1-full.native`.

**Cause.** A manifest was looked for only under the file's present name.

**Fix.** `NAME.manifest.json` also belongs to `NAME.gz` or `NAME.zst`, whose unpacked bytes must then have its CRC. That holds only while `NAME` is gone, since a later export may have taken the name.

**Test.** `TestAFileThatWasCompressedLaterKeepsItsManifest` in `internal/format/files`.
