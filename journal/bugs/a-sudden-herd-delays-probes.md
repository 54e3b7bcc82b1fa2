# A sudden herd delays probes

**Class:** promise. **State:** open.

**Found by** the model that made [a herd wait for its answers](../a-herd-waits-for-its-answers.md).

**How it showed.** When 6,000 senders connect at once, `/-/ready` takes up to 11 s until each has had a turn.

**Cause.** The kernel's backlog keeps its order, and before the TLS handshake a probe looks like a sender.

**Fix.** None was built. Accepting all and serving the newest first would help only a probe that comes after the herd, and not one in its midst. A port for probes would work, but every load balancer would have to change.

**Test.** The expected failure `TestAProbeDoesNotWaitBehindASuddenHerd`.
