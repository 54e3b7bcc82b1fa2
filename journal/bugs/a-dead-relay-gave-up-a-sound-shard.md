# A dead relay gave up a sound shard

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model), in [the relay](a-cut-off-root-told-plain-clients-that-shards-were-missing.md).

**How it showed.** An export on a cut-off root reads through the other root. The cut heals, and the other root is killed. The export ended at once, with that shard missing.

**Cause.** The root returned the failure of the replicas that had made it turn, however old that was.

**Fix.** After a relay fails, the replicas get a whole turn again. The root may then turn to a relay again only if data has come since the last time, so it cannot go back and forth for ever.

**Test.** `TestTheQueryThatFoundARelayOutlivesIt` and `TestARelayThatDeliversNothingIsTriedOnce` in `internal/dev/treesim`.

**Cost.** If the relay fails while the cut lasts, the error comes one `shard_wait` later.
