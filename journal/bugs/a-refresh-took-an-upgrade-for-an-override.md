# A refresh after an upgrade blamed an override that nobody had run

**Class:** promise. **State:** fixed.

**Found by** a model that upgraded the data of all four releases.

**How it showed.** After an upgrade from a release before fd531f7c, `export --if-changed` refused to replace that release's stale exports. It said that "the cluster is new or has had an override", and neither was true.

**Cause.** Such an upgrade begins a new lineage, since nothing records whether the old disks had been put back to copies. So the refusal is right, but its message left out this cause.

**Fix.** The message names the upgrade too. `--overwrite` replaces the export, as before.

**Test.** `TestALaterLineageNamesEachOfItsCauses` in `internal/format/files`.
