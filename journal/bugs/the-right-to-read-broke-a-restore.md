# The right to read broke a restore

**Class:** outage. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** With an archive, a token that could only write restored a backup. One that could also read never did.

**Cause.** A client that could read the cluster's shape tried to attach days, which needs the admin token, and took the refusal for fatal.

**Fix.** A day that it may not attach is written.

**Test.** `TestATokenThatMayNotAttachRestoresFromTheArchive` in `internal/dev/e2e/bucket`.

**Cost.** One refused request for each day.
