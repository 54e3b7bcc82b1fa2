# The map stayed on a dead machine, and the next restart stopped every shard

**Class:** promise. **State:** fixed before any release.

**Found by** a model that recorded clients on three loopback hosts, of which one dropped all packets.

**How it showed.** With one machine of three dead, a restart of another waited for the map until an operator overrode. The release before had gone on. With two shards it worked, with three it failed 4 s after the death, and with eight also after 25 s.

**Cause.** The best successor of a placer is another node of its rack, and so of the dead machine. Each was called alone and took a second to fail, and after 5 s the first was tried again. A placer that was stopping tried only one. Tests with a process for each machine, or with refused connections, could not show it.

**Fix.** A search calls all nodes of a successor's machine at once. If that fails it chooses again at once, up to three times, and only the first choice may fall on a node that has been silent.

**Test.** `TestTheMapLeavesADeadMachineThatHasManyNodes` in `internal/storage/placer`.
