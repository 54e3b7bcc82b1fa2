# A new disk's vote outvotes the right retention

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A shard has no retention, and C runs with a stale file that says `2d`. B gets an empty disk with the same file. 100 of 200 samples stay hidden, and would be deleted after a day. cbf88cf3 does the same.

**Cause.** The leader counted B's vote before B had asked its peers for their settings. A then said that it was outvoted, and B ignored its answer. We had reasoned that an early vote does no harm, since a cutoff is taken back. That ended when the cutoff became evidence.

**Fix.** A replica abstains while its takeover is open, and until it runs with the result. It tells its peers `retention.NoVote`, and the leader counts the other two. A newcomer that hears from one which abstains knows of no majority, and takes the longest retention.

A vote to keep everything would have been simpler. But beside an outvoted peer without a retention, it takes the cutoff back, and so ends the shard's retention.

The tester also noted that `HasNewRetention` is never cleared. That is harmless: the node then casts the vote that it cast before it lost its store.

**Test.** `TestANewDiskBesideAStaleFileExpiresNothing` with its mutant, and `TestAReplicaThatAbstainsOutvotesNobody`.

**Cost.** No day expires while a replica on a new disk has yet to hear a peer that is away. A leader of cbf88cf3 takes an abstention for a vote to keep everything.
