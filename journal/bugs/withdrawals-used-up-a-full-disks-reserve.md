# Withdrawals used up the room that full disks keep for deletions

**Class:** hang. **State:** fixed.

**Found by** a model that tested the store independently.

**How it showed.** With all three disks full, a sender withdrew requests until the 6,036th got 503. Three deletions of whole days then failed with "the disk is full", and one follower stayed at "catching up". Only more room would have helped.

**Cause.** A withdrawal may use what the log holds back, since a deletion whose answer was lost must be withdrawn before it is sent again. But it frees nothing, and had all of that room. The write token is enough to send one.

**Fix.** A leader takes a withdrawal only if it and a follower would still have half of that room, which is what samples leave too. Past that, a command that has lost an answer exits 1, and works when it is run again.
In the case above, the deletion now succeeds and writes go on. A follower with less room than its peers can still fall behind, as it does with samples.

**Test.** `TestWithdrawalsLeaveFullDisksRoomForADeletion` in `internal/storage/replica`.
