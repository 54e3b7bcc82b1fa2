# An admin ticket outlives the state that it names

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** An override of a sound cluster ended with "nothing was overridden". Its late copy arrived after a power cut, while the map had no quorum. It gave up an absent replica, and 30 of 180 confirmed samples. And in an upgrade, a late `drain` undid `drain --undo`.

**Cause.** The [ticket](../tickets-for-late-requests.md) named only what the map records. A map without a quorum records nothing, and a node of cbf88cf3 sets the id of the last order back to 0.

**Fix.** The ticket of an override also names the troubles that the replicas themselves report, and whether the map has a quorum. A flag for the quorum alone would miss a replica that has yet to tell a sound map of its wait. A ticket with the id 0 is never valid.
At first only the ticket in a 428 had the troubles. Behind a gateway that drops that header, no override then passed.

**Test.** `TestALateOverrideSparesAMapThatHasLostItsQuorumSince`, `TestATicketThatNamesNoOrderIsRefused`.

**Cost.** An override takes two more surveys. By the timeouts, that is about 6 s beside a silent machine; it was not measured. A cluster's first order takes one more request.
