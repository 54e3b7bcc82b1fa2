# Notaries stopped shards that would have gone on without them

**Class:** outage. **State:** fixed, but for two waits while the map has no quorum. Commit cb4f9845 has it.

**Found by** two independent testers (models), on real processes.

| How it showed | Cause | Fix | Test in `internal/storage/replica`, unless it says otherwise |
|---|---|---|---|
| The operator drained the spares and switched them off. All writes stopped for good, though every replica ran. | A replica without notaries stood aside if both peers answered, even peers that stood aside too. It also tried only the last two nodes of each machine, which were the spares. | It stands aside only while both peers say that they can save writes without it, and for a minute at most. It tries every node. | `TestWritesGoOnWhenSeveralReplicasLoseAllTheirNotaries`, `TestNoReplicaStandsAsideForAPeerWhoseDiskIsFull` |
| A lost site of six machines was never wholly rebuilt. | The search ended after six machines, which for the last new one were the six dead ones. Its replicas then stood aside for ever. | The search goes through all machines, and a process that no notary has answered does not stand aside. | `TestAReplicaThatStartsWithoutItsNotariesDoesNotStandAside`; `TestASearchTriesEveryNodeOnTheOtherMachinesOfItsSite` in `notary` |
| With two machines in each site, the loss of a site and a machine stopped the reads of shards with two sound replicas. | A replica that got no answer from its notary or the map gave up its session after 10 s, and could not recover without the map. | It goes on waiting, says for what, and answers reads. | `TestReadsGoOnWithNeitherNotariesNorTheMap` |
| **Open:** the writes of those shards wait for the map, and so does any replica that restarts. | Only the map can record that a replica goes on without its notaries, and give a process its epoch. | None. [The notaries' page](../notaries.md#notaries-must-not-stop-a-shard) shows why the first has no safe one. | `TestWritesGoOnWithNeitherNotariesNorTheMap` and `TestAReplicaWithNotariesRestartsWithoutTheMap`, which are expected to fail |
