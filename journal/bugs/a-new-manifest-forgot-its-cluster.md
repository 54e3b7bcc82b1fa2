# A new manifest forgot its cluster

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Under retention, a harmless late reading gave a night with steps a new manifest, which named no cluster. Another cluster's job for another day then replaced it unasked. No release has this.

**Cause.** Only a stream or a survey told a run its cluster, and a run that keeps every file has neither.

**Fix.** Such a run asks. Copying the old manifest's id would have been wrong under `--overwrite`, where the cluster may be another.

**Test.** `TestALateReadingThatChangedNothingStaysHarmlessAsTheLookBackExpires` in `internal/dev/e2e/retention`.
