# An election that began late failed the writes that had waited for it

**Class:** promise. **State:** fixed.

**Found by** a model that recorded clients' requests under random faults, on a very busy machine.

**How it showed.** In 2 of 11 runs, one or two writes got 503 while a leader's links dropped packets for 0.2 to 2.5 s at a time. One follower noticed the leader's silence over a second later than the other.

**Cause.** A follower gives a ping four times its worst recent one, up to 2 s, so that an overload deposes nobody. A flap delays a ping, and so buys the leader that patience, and one late answer begins it anew.
In the simulation, with links that come back one by one as TCP's do, 4 of 1,500 such schedules held a write for over 3 s. That is allowed while a shard has a leader.
But a server failed a write of that age as soon as it saw no leader at all, even for the instant of the election. It looks every 250 ms, so the simulation's elections of 10 ms slipped through, and a busy machine's need not.
That this is what happened in the two runs is inferred: we did not see their 503s again.

**Fix.** A shard counts as leaderless only once no replica has named a leader for a second. A shard without a quorum still answers 503 after 3 s. We left the followers' patience as it is, since overload needs it.

**Test.** `TestAWriteOutlastsAnElectionThatBeginsLate` in `internal/write`.
