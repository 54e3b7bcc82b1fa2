# An export to a bucket deleted other programs' files

**Class:** loss. **State:** fixed.

**Found by** a model that tested exports to buckets.

**How it showed.** A user's `part-00-00000.parquet` lay beside a finished export, or `part-2026-11-substation.parquet` in a new prefix. An export there deleted it without a word, and exited with 0.

**Cause.** `_job.json` counted as the sign of an interrupted commit, but every run leaves it. And any such name that ended in ten letters passed for Sluice's.

**Fix.** A run [deletes only what a manifest or the record names](../a-manifest-is-never-deleted.md), and refuses a folder with other files. The price is that a prefix which an earlier release has left in disorder is refused until somebody tidies it.

**Test.** `TestAStrangersFileIsRefusedAndKept` in `internal/dev/exportsim`.
