# A leader is deposed by chance on uneven links

**Class:** promise. **State:** fixed.

**Found by** a change that moved the random numbers of `TestALeaderThatSlowsDownIsKept`. Its one seed had been lucky: 8 of 40 failed.

**How it showed.** Every message takes anything from 0.1 ms to several hundred. The shard has an election, though no replica is slower than another.

**Cause.** Each follower holds its pings of the leader against those of the other follower. It pings the leader all the time, and so meets its worst. It pings the other only once in doubt, and forgets that after 3 s. So the yardstick was often a ping or two, and quick by chance.

**Fix.** A new yardstick takes 16 pings in a row, or as many as begin within 500 ms. Until they have ended, the leader is not blamed. Pairs are unchanged, since their yardstick is a writer.

The first plan was more pings of the leader, which would have kept a slow one for longer. But the samples were lacking on the other link, and that one is quick whenever the leader really is at fault.

It remains a judgement by samples, so chance cannot be ruled out. 6 of 40 seeds had such an election just before the fix, and 0 of 200 after it.

**Cost.** Up to 256 KiB each way between the followers, for each that begins to doubt. We expected a slow leader to stay for 15 of their round trips longer, but [it can be far more](one-late-ping-keeps-a-slow-leader.md).

**Test.** `TestALeaderThatSlowsDownIsKept` in `internal/storage/replica` forgives no election in 20 seeds.
