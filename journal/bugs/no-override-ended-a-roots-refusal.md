# No override ended a root's refusal, and other roots went on answering

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** The disks went back while a root was silent. That root refused the shard, but others answered without its writes, and the status showed nothing. `sluice override` exited 1, "nothing was overridden", though the manual named it as the way out.

**Cause.** Only the root knew of the loss. A replica refused its request, and forgot it.

**Fix.** The replica [remembers the lost entry](../keeping-a-servers-floors.md), refuses all servers, and says that it is blocked. An override reseeds such a shard, in an era after that entry's. Its server first shows its own floors, and every server does so each 30 s.
So restarting the root no longer ends the refusal: the storage nodes must restart after it, as after any loss that they have heard of.

**What failed on the way.** `sluice grow` then waited for ever for the blocked replicas of a split that was complete. It now waits only for those that have yet to do their part.

**Test.** `TestALossThatOneServerShowsStopsAllUntilAnOverride` in `internal/storage/replica`, with a mutant.
