# When 2,000 senders began at once on a new tree, some got 503

**Class:** promise. **State:** closed, since nothing reproduces it on the present write path.

**Found by** a model that measured [the write path](../gathering-writes.md) on the full tree, before that path was reworked.

**How it showed.** With every link to dial and every series new, some of 2,000 senders got 503 in the first ten seconds.

**Cause.** Unknown. Writers [now wait for room](a-herd-of-retries-shuts-out-other-writes.md) in two places that refused them at once.

**Fix.** None. We started 16 shards, 4 leaves and 2 mids on one busy machine, and had 2,000 senders each write 500 new series at the same instant, once. With the default memory all got 204, within 2.1 s.
With 64 MiB, 587 were told that too many writers are connected, which is that budget's limit.

We then used six network namespaces of one 32-core host (load 45 to 70), with 8 leaves, 2 mids and storage nodes of 256 MiB. As soon as all were ready, 2,000 senders each wrote 500 new series through one root, and went on at full speed for 10 s.
In two starts of 48 shards and two of 200 (612 processes), every write got 204, the slowest in 2.3 s. We had no tree of 800 shards to try.

**Test.** None, since no case fails.
