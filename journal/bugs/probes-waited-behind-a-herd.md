# Probes waited behind a herd of writers

**Class:** promise. **State:** fixed.

**Found by** a model that put a fleet's weekly faults on a cluster.

**How it showed.** Behind 1,500 writers with TLS on one busy core, `/-/ready` took 5.7 s at the median.

**Cause.** Senders without a slot waited in the kernel's backlog, and so did the probe.

**Fix.** [They wait for their answers](../a-herd-waits-for-its-answers.md). Probes still wait while a sudden herd first connects, and the manual states that limit.

**Test.** `TestAProbeDoesNotWaitBehindAHerdOfWriters` in `internal/httpapi/gate`.
