# A lossy link pauses writes

**Class:** promise. **State:** fixed.

**Found by** the measurements for [leading around a cut link](../leading-around-a-cut-link.md), on real processes.

**How it showed.** With 30% of the packets lost on the link between two sites, writes paused many times, for up to 4.4 s. No replica was fenced. This was measured before the last change that the entry describes, and not again. With 1% loss there was no such pause.

**Cause.** When the leader stalled, a server usually chose the follower in its own site as its relay, which is behind the same link. From a good relay it went back to the leader as soon as one probe got through.

**Fix.** With sites, a server prefers the follower in the third site, and leaves it only after twelve quick probes in a row. Writes still pause for about a second when the loss begins, and whenever a lead moves. That was measured in the simulation only.

**Test.** `TestWritesGoAroundALossyLinkToTheLeadSite` in `internal/storage/replica`, whose network delays messages as TCP's retransmissions do. Without the fix, writes waited 2.1 to 2.7 s there.
