# A leader that could not call its peers kept the lead

**Class:** hang. **State:** fixed.

**Found by** a model that checked clients' histories under faults.

**How it showed.** The leader's own connections to both peers were refused, while everybody could still connect to it. Of 48 such cuts on busy cores, 12 stopped writes for over 6 s, and one for all of its 25 s. The leader could also fence a sound follower.

**Cause.** Any message from a peer cleared the failures of the calls to it. So a follower's pre-vote made the leader look sound to itself, and the leader's reply cleared that follower's complaint and ended its campaign. Both followers had to miss the leader at the same instant.

**Fix.** Only an answered call ends a leader's belief that it reaches no follower, and it fences only while the third answers its calls. A follower that has been told so distrusts the leader for 2 s, or until an append or a ping succeeds, and does not ask it for a pre-vote. In 24 cuts on a busy machine, a write then took 0.3 to 0.5 s.

**Test.** `TestALeaderThatCannotCallItsPeersIsReplaced` in `internal/storage/replica`.
