# A backup after the loss of all disks kept the restore from bringing anything back

**Class:** loss. **State:** fixed.

**Found by** a model that followed the manual as an operator and a planner.

**How it showed.** All disks were lost, and `init` ran from the same topology. The weekly backup fired before the restore. Importing all backups then saved 243 samples, skipped 79,925,959 "that a later backup covers", and exited with 0.

**Cause.** The last backup decides a restore, also by what it lacks. Nothing told a loss from a deletion.

**Fix.** Each disk records [the time of its last `init` or override](../lost-is-not-deleted.md), and manifests carry it. If a later lineage leaves a sample in doubt, import stops and asks for `--lost restore` or `--lost skip`. A new cluster id would not do, since each machine runs `init` by itself.
At first only the replicas that took an override recorded it, and the survivor beside two empty disks never did.

**Test.** `TestABackupAfterInitSupersedesNothingThatWasLost` and `TestABackupAfterAnOverrideSupersedesNothingThatWasLost` in `internal/dev/e2e/backup`.
