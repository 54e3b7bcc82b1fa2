# In an upgrade from a9136c6, its replicas count a replaced machine that boots

**Class:** hang. **State:** fixed.

**Found by** a model that followed leads in the core.

**How it showed.** C's machine was replaced by one with a later release, while A and B still ran a9136c6. The network split one of them off, and the old machine booted on that side. In 11 of 13 attempts a sound disk moved to `overridden`, and in 2 the shard then served nothing. No export lacked a saved sample.

**Cause.** That release takes any process with a peer's name for the peer, and any contradiction for an override.

**Fix.** None is possible in this release, since the faulty code runs in the old processes. The new replica could refuse to fill an empty disk beside them, but a lost disk in the middle of an upgrade would then leave the shard with no spare. The manual said to upgrade a shard before replacing one of its machines.

**The rest.** [No such release runs beside this one any more](../only-the-last-release-runs-beside-us.md).

**Test.** `TestAnOlderReleaseIsRefusedUntilEveryNodeIsUpgraded` in `internal/dev/e2e/upgrade`.
