# A follower that had just caught up excused a slow leader

**Class:** promise. **State:** fixed, unless that follower's connections are still slow.

**Found by** a model that put [one fault at a time on one of three machines](../one-machine-seven-faults.md). That page has the figures, and what is left.

**How it showed.** A leader's link is cut to 500 or 256 kbit/s, some seconds after a follower's own link was slow. Writes waited 3 to 12 s, where they usually wait one, and a few got 503.

**Cause.** It takes both followers to depose a leader, and three things made that one too patient.

1. It allows a ping as long as its own store has lately made an entry wait, since that is a sign of overload. Catching up makes entries wait for a second or two as well, and a peak halves only in 10 s.
2. One slow answer earned the leader up to 2 s for the next ping, and the verdict waited for that ping's end.
3. The leader's pings are held against those of the other follower, whose peak was still that of its own slow link.

**Fix.**

1. Its own wait counts for at most four times the leader's. Both apply the same entries, so an overload shows in both.
2. A ping that will be found slow counts as soon as it has taken that long. We did not shorten the time-out, since a leader on a uniformly slow network would then pass for dead.
3. After a pause of 3 s, the other follower is measured anew.

**Test.** The second and third cases in `internal/storage/replica/leadership/testdata/slow_link`, and `TestASlowLeaderIsReplacedBeforeItsPingEnds` in `internal/storage/replica`.
