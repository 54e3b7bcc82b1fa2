# A detour waited for a machine without power

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model), on three sites with `--shard-by`.

**How it showed.** With the link between two sites cut, and a machine of the third site off, small queries for that machine's shards took 5 s each. The answers were right.

**Cause.** A server reads a shard through the third site once it knows that two replicas are out of its reach. But a silent replica became a suspect only when a spare had beaten it, and here there is no spare. So the server waited until the handshake timed out. If the machine also held the third site's only leaf, the detour had nowhere to go, and the simulation waited 26 s.

**Fix.** Beside a cut link, silence alone makes a replica a suspect. A detour may also go through the third site's roots. The first query now takes a second, and the next 71 ms.

**Test.** `TestADetourDoesNotWaitForAMachineWithoutPower` in `internal/dev/treesim`.
