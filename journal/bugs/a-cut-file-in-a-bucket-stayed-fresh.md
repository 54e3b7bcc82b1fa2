# A cut file in a bucket stayed fresh

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** One of a night's files in a bucket was emptied. `--if-changed` called the night fresh, and a later refresh published a new manifest over that file, both with exit 0.

**Cause.** In a bucket, a file counted as present by its name alone. On a disk its size counted too.

**Fix.** The listing's sizes are compared with the manifest's. It needs no further request.

**Test.** `TestACutFileOfANightIsWrittenAgain` in `internal/dev/e2e/bucket`.
