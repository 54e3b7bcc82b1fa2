# A root that thawed could carry out a deletion whose client had already hung up

**Class:** loss. **State:** fixed.

**Found by** the test suite, once on a busy machine.

**How it showed.** A root is frozen. A client sends it a deletion, times out and closes, deletes through another root, and saves 1,500 samples. The first root thaws. It logged the deletion as cancelled, and yet all 1,500 were gone.

**Cause.** `net/http` learns of a hang-up on another goroutine, after the handler has begun. The handler nearly always lost that race, so 100 tries by hand had shown nothing, and [that route was thought safe](an-unnamed-edit-can-land-late.md).

**Fix.** Before an admin request is served, the node asks the kernel for the state of the connection, which shows a hang-up even behind unread bytes. That costs one system call. It works on Linux only, and covers neither a root that freezes after the check, nor a proxy that hides the hang-up, nor plain writes.

**Test.** `TestAHangUpShowsBehindAnUnreadRequest` in `internal/httpapi/gate`. `TestADeletionThatAFrozenServerHeldUndoesNothing` is unchanged, and meets the race only by chance.
