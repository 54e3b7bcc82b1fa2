# The logs of `up` grew for ever

**Class:** promise. **State:** fixed.

**Found by** a model that read the manual's warnings as missing refusals.

**How it showed.** By the manual, they were never rotated. They share a disk with the data.

**Cause.** `up` leaves no supervisor behind.

**Fix.** Each node renames its own log at 8 MiB, and moves its standard error to a new one, so that a crash's trace still lands there.

**Test.** `TestUpCapsItsNodesLogs` in `internal/dev/e2e`, and `TestALogKeepsItsLastLinesWithinTwoFiles` in `internal/launch/logfile`.
