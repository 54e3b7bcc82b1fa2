# A backlog on a full link saved a seventh of what the link carried

**Class:** hang. **State:** fixed.

**Found by** a model that limited a root's link to 10 Mbit/s before 16 shards, and had 60 senders catch up. The link carries about 36,000 samples a second.

**How it showed.** The link was full, but 5,300 samples a second were saved, in bursts, and most writes got 503.

**Cause.** There were three, and each showed only once the one before was fixed.

1. A probe waits behind the call's bytes. After 0.5 s the leader counted as silent, and the call was sent again through a follower. When the leader answered, it was sent to the leader again.
2. With 240 senders, the first calls took all that had gathered, which was over 10 s of the link. They timed out, and their retries filled the link for good.
3. A queue that was far behind failed its newest requests, though the link had carried most of them to the other shards. That wasted a third of it.

**Fix.** Receipts count as signs of life, and a call that is being read is given up only for a newer leader. Where all calls are slow, silence may last longer, and probes are rarer.
A call holds at most twice what the last one did, or 128 KiB, and what its replica has lately read in a second. A backlog is refused when it arrives, and not later.

With 60 senders the root now saves 34,400 samples a second, and refuses none. With 240 it saves 31,500, and with 600 only 26,300; there the root's answers to refused requests share the link. [A line](../a-line-before-a-full-link.md) ended that.

**Test.** `TestACallThatIsBeingReadIsSentOnce` and `TestABacklogOnANarrowLinkGoesInCallsThatDoNotTimeOut` in `internal/write`.
