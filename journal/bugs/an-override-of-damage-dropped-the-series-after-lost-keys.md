# An override of damage dropped all series after a lost block of keys

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** One block of keys was lost on all three replicas, and the seed had lost its whole table. The override dropped 180,864 of 240,000 samples, where 8,448 were lost everywhere. The other keys were whole on both peers.

**Cause.** A peer supplied keys only up to its first unreadable block, and the seed had no way to ask for those behind it. Samples had such a request, and keys did not.

**Fix.** A store now supplies every key that it can read, or rebuild from its postings, and passes over the rest. The seed merges what it and each peer supply, so the outcome no longer depends on which replica is the seed. A peer of an earlier release still stops at its first damage.

The salvage of samples walked a peer's keys in the same way, and failed at that block on every attempt. It now passes over it too.

**Test.** `TestASalvageKeepsEachKeyThatAnyStoreCanRead` and `TestAPeersLostKeysEndNoSalvageOfSamples`.
