# A lossy link pauses writes

**Class:** promise. **State:** open.

**Found by** the measurements for [leading around a cut link](../leading-around-a-cut-link.md), on real processes.

**How it showed.** With 30% of the packets lost on the link between two sites, writes paused many times, for up to 4.4 s. No replica was fenced. This was measured before the last change that the entry describes, and not again. With 1% loss there was no such pause.

**Cause.** A server sends its writes through a follower only once the leader is silent. Over a lossy link the leader still answers, after TCP has sent the lost packets again, so the server keeps to it.

**Fix.** None was tried. The likeliest is that a server compares how long its recent writes took on each path, and stays with a follower while that is much quicker.

**Test.** No test yet. The simulated network loses whole messages, and does not model TCP's retransmissions.
