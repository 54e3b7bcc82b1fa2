# A sudden herd delays probes

**Class:** promise. **State:** fixed.

**Found by** the model that made [a herd wait for its answers](../a-herd-waits-for-its-answers.md).

**How it showed.** When 6,000 senders connect at once, `/-/ready` takes up to 11 s until each has had a turn.

**Cause.** The kernel's backlog keeps its order, and before the TLS handshake a probe looks like a sender.

**Fix.** The gate accepts the herd as bare sockets, and queues them by their first five bytes. The queues take turns, and each serves its oldest and its newest by turns. [The journal](../bulk-work-at-low-priority.md#probes-behind-a-herd) has the figures, and the case that remains.

**Test.** `TestAProbeDoesNotWaitBehindASuddenHerd`, and `TestAProbeInTheMidstOfAHerdPassesAndNobodyIsLost`.
