# An override exited with 0 beside a shard that it had refused

**Class:** promise. **State:** fixed before any release.

**Found by** a model that read the code, and one that checked the promises on real processes.

**How it showed.** `sluice override --all` freed one shard, printed that another was left alone, and exited with 0. That shard went on waiting.

**Cause.** Only a reseed that was tried could fail the command.

**Fix.** So does a shard that is refused and does not serve, one with fewer than two replicas that answer, and a forked map.

**Test.** `TestAnOverrideFailsIfItLeavesAShardWaiting` and `TestAnOverrideFailsUntilAFoundingIsChosen` in `internal/storage/replica`.
