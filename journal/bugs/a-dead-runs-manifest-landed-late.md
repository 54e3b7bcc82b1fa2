# A dead run's manifest landed beside two exports' files

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested exports to buckets.

**How it showed.** A run was killed with its manifest's `PUT` on the way. The next was killed while it deleted the old files. Then the `PUT` arrived. The prefix had a manifest, and `*.parquet` had every row twice.

**Cause.** The `PUT` had the condition that there is no manifest. Each later commit deleted the manifest, and so made that true again.

**Fix.** [A manifest is never deleted](../a-manifest-is-never-deleted.md), but replaced in place, and a guard stops readers of the pattern meanwhile. A folder for each run would have broken `PREFIX/*.parquet`.

**Test.** `TestALateManifestNeverLands` in `internal/dev/exportsim`.
