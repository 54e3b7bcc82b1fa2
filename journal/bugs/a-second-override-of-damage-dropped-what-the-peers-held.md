# A second override of damage dropped what the peers held

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A shard had had one override of damage. Later, three files each lost one chunk of 24 samples on all three replicas, and each replica lost another 15% in a place of its own. The next override dropped 24 samples of the first file, and 4,152 of each other, which both peers held whole. In any override, each request also waited a second at each peer, so three small files kept the shard down for 25 s.

**Cause.** The seed took a peer for out of step for three wrong reasons.

1. A salvage reads the seed's own store too. That counted as a mend from a peer at the entry which records the loss, so each later file wanted a peer that had applied that entry. No peer ever does.
2. A peer that is behind may still supply samples if it is at the same edit, unless it has missed an earlier loss. The seed did not ask whether it had, and refused all peers once the shard had had any.
3. After a failed attempt, the seed counted the present loss among those that a peer must have. This one was found by reading, during the fix.

**Fix.** What the seed holds durably is not ahead of it, and no peer is asked for the entry of the loss. Each peer says itself whether it has missed one of the *earlier* losses.

Capping the wanted entry at the last committed one would have been shorter, but wrong: a peer would then bring back what a later deletion in the seed's log had purged.

**Test.** `TestASecondSalvageKeepsWhatAPeerHoldsOfEveryFile`, `TestNoPeerIsAskedForTheEntryOfTheLoss` and `TestASecondOverrideOfDamageKeepsWhatAnyReplicaCanReadThoughAnAttemptFails`.
