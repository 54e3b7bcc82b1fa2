# One lost or frozen manifest stopped `--keep`

**Class:** outage. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Each nightly job exited with 1 and removed no object, until the backup with that manifest was too old.

**Cause.** The sweep needed every kept manifest to know what may go.

**Fix.** Each backup is built on the one before. So one without a manifest can need only what that one needs, and what the runs since have written. The sweep spares that, warns, and goes on. Dropping the backup would be wrong, since its manifest may be thawed or put back.

**Test.** `TestKeepGoesOnPastAnUnusableManifest` in `internal/dev/e2e/backup`, with a mutant.

**Cost.** While it is the oldest kept backup, all earlier files stay. So a lifecycle rule that freezes manifests still keeps deleted samples in the bucket, with a warning each night.
