# A bucket takes an export inside another

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** A bucket takes an export inside another's folder, whose readers then count both.

**Cause.** Only local paths are checked for a manifest above them.

**Fix.** None has been tried for what is open.

**Test.** Expected to fail: `TestABucketTakesNoExportInsideAnother`.
