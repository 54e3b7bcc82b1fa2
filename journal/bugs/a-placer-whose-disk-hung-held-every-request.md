# A placer whose disk hung held every request to the map

**Class:** hang. **State:** fixed before any release.

**Found by** `TestAReplicaRestartsWhileAnothersDiskHangs`, which hung in about one run of 15.

**How it showed.** A's disk hung, and A was fenced. B was killed and started, and said "no placer answers" for as long as the disk hung.

**Cause.** B died in the round that recorded the fence. A ran that round, which then needed A's own save, and so never ended. Every later request waited behind it, and no client turned to another placer, since A still answered pings. The first guess, that the root had not yet become a placer, was wrong.

**Fix.** A node whose disk has owed a save for a second fails pings and the other placers' questions, so it counts as silent. After 10 s it also refuses requests, so that they do not pile up.

**Test.** `TestAFirstPlacerWhoseDiskHangsHoldsUpNobody` in `internal/storage/placer`.
