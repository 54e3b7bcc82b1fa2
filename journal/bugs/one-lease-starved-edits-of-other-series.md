# One lease starved edits of other series

**Class:** outage. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** On 4 sound shards, 128 clients each replaced readings of their own 100 meters. 271 of 495 edits waited until their ticket expired, and got a second 428.

**Cause.** All ticketed edits of several calls polled for [one lease](ticketed-edits-fail-each-other.md). A waiter's pause grew, so newcomers won.

**Fix.** A lease now covers its edit's series and times. It waits only for earlier ones that it may meet, in the order of arrival, and the root holds the request until its turn. A fair line alone would still let enough clients outlast a ticket.
Up to 256 edits with 256 KiB of labels in all run side by side, since a store must remember those between an edit's check and its last call. The root leaves out a deletion's regular expressions, so that it compiles none.
The first draft overlooked replicas of cbf88cf3, on which any two edits would [cut each other short](a-named-edit-cuts-a-ticketed-one-short.md). The server now asks first, and runs an edit alone there.

**Test.** `TestTicketedEditsOfOtherSeriesRunSideBySide` and `TestTicketedEditsRunAloneOnReplicasThatCannotTellThemApart`, with mutants, `TestLeasesOfTheSameSamplesAreGrantedInOrder` and `TestALeaseWaitsOnlyForThoseThatItMayMeet`.

**Cost.** The scope travels to the first root, and each shard takes two more round trips. On a busy machine, all 1,700 edits of the same test now got 204 in its 20 s, the slowest in 2.2 s. The tester had 10,241 from cbf88cf3, whose edits share calls.
Larger edits, and deletions that only a regular expression tells apart, still go one at a time, so a long line of them can outlast a ticket.
