# A ticket forgot `extra_label`

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), in release cb4f9845.

**How it showed.** A replacement with `extra_label=region=north` got 428 with a command that lacked the parameter, and so overwrote the south. Its ticket also worked with any other `extra_label`.

**Cause.** The command's URL was built from the path alone, and a ticket knew its request by the body alone.

**Fix.** The command keeps the parameters, and the ticket's hash covers the set of extra labels.

**Test.** `TestATicketIsForItsExtraLabels` in `internal/dev/e2e/teams`.
