# An override right after another can lose its seed

**Class:** hang. **State:** open.

**Found by** the random walks with notaries, once in about 450,000. No replica recovered by its notaries after the overrides.

**How it showed.** After two overrides in a row, all three replicas had empty logs, and the shard waited for a third override.

**Cause.** The second override froze a replica that had not yet heard of the first, and chose it as its seed. The map then told that replica of the first override, which had given its entries up. So it moved its disk to `overridden`, and the second history began without a seed.

**Fix.** None was tried. A replica that is frozen for a later override could keep its disk until that one is decided. Until then, wait after an override until `sluice status` shows that every replica which runs has taken it.

**Test.** `TestAnOverrideRightAfterAnotherKeepsItsSeed` in `internal/storage/replica/raft` is expected to fail. It replays the walk, so a change to the walks' moves needs another seed.
