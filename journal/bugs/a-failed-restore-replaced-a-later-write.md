# A failed restore replaced a later write

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A relay held a task of `sluice restore --replace`, and cut the command off, which exited with 1. A correction was confirmed 10 s later. The relay then delivered the task, which overwrote the correction.

**Cause.** A task got no ticket, so its calls [declared their intents](../declaring-an-edit.md) whenever they ran. Only a withdrawal could stop them, and a command that is killed or cut off makes none.

**Fix.** After a call has declared its intent, the worker draws a random challenge, and sends the call only once the driver's poll has echoed that. So the command still waited when the intent was open. A plain poll would not do, since it can be held up with the task. Both the command and the worker must be newer than cb4f9845.

**Cost.** Each call of an in-cluster `restore --replace` waits for a round trip to the command. That was not measured.

**Test.** `TestAReplacementWhoseClientHasGivenUpChangesNothing` and `TestOnlyTheEchoOfANewChallengeShowsThatADriverWaits`.
