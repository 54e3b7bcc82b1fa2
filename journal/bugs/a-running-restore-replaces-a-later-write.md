# A running restore replaces a later write

**Class:** loss. **State:** open.

**Found by** an independent tester (a model), on real processes.

**How it showed.** The bucket paused for 3 s during `sluice restore --replace`. A value was confirmed and read meanwhile. The restore then replaced it with the backup's, and exited with 0.

**Cause.** Each call [declares its own intent](../declaring-an-edit.md), once it has its samples. So the command is many edits, as is an `import --replace` of many requests.

**Why it is open.** One intent would have to cover the whole command, which can run for hours. An intent ends with its leader's term, and a write that meets it refuses the edit where it should only be spared. No fix was built.

**Test.** `TestARunningRestoreSparesAWriteThatWasConfirmedSinceItBegan` is expected to fail. It makes a restore's calls, without the command.
