# The manual's command could grant the empty token

**Class:** security. **State:** fixed.

**Found by** a model that read the manual's commands.

**How it showed.** With `TOKEN` unset, the command that adds a token wrote the hash of nothing into `grants`. `Authorization: Bearer` alone then had that role.

**Cause.** Neither the command nor the guard looked for an empty token.

**Fix.** The guard refuses it whatever `grants` holds. Refusing the file would have stopped such a node at its upgrade. The command now fails if `TOKEN` is empty.

**Test.** `TestTheEmptyTokenIsNeverGranted` in `internal/link/auth`.
