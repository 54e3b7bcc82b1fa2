# A server that a test had frozen answered it

**Class:** flaky test. **State:** fixed.

**Found by** a run of CI, at a load of about 280 on 32 cores.

**How it showed.** A test sent SIGSTOP to a root, and then a deletion, which the root carried out.

**Cause.** One thread takes the signal and stops the others. Until that thread gets a core, they go on.

**Fix.** The tests' `Pause` waits until no thread of the node runs or sleeps.

**Test.** `TestADeletionThatAFrozenServerHeldUndoesNothing` in `internal/dev/e2e/edits`.
