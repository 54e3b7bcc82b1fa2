# A leader is deposed by chance on uneven links

**Class:** promise. **State:** open.

**Found by** a change that moved the random numbers of `TestALeaderThatSlowsDownIsKept`. Its one seed had been lucky: 8 of 40 fail.

**How it showed.** Every message takes anything from 0.1 ms to several hundred. The shard has an election, though no replica is slower than another.

**Cause.** Each follower holds a few pings of the leader against a few of the other follower. With such a spread, both can find the leader's slow by chance.

**Fix.** None yet. More pings would make it rarer, and a leader on a slow link would stay for longer.

**Test.** `TestALeaderWhosePingsAreSlowByChanceIsKept` in `internal/storage/replica` is expected to fail.
