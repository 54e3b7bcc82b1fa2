# Fixed pairs

**Problem.** Version 5 lets a replica that returns stand in for one of a pair. For that, a replica that is out answers no reads, and a restart beside it asks the map. But [three machines cannot keep a map that records a stand-in](a-map-that-outlasts-old-disks.md).
So the usual small cluster paid both prices and got nothing: when C returned after B had died, reads stopped, which went on at commit fd531f7c. The simulation met the same twice in a pair that version 4 had made.

| Option | Outcome |
|---|---|
| A reads the map alone for each scan, since it is one of the map's pair | Sound, but it puts the map on the path of reads, and C could still not recover. Not built. |
| Each node infers from its topology that nobody can stand in | A machine is added, A lets C stand in, and comes back on an old disk. B has not heard of the machine, and vouches for the old pair. Not built. |
| **The pair's roster says that nobody may stand in** | Chosen. Both of the pair have that entry before either acts on it. |

Nothing but an override can go on without both of a fixed pair. So either, once it has recovered, has every confirmed write, and that cannot change behind its back. It may be read beside C, and any replica may recover from it alone, as in version 4.

**The price.** A fixed pair stays so if a machine is added meanwhile, and a slow link beside it is not ended by a stand-in. After an override, a given-up replica that still runs [can vouch for an old disk](bugs/a-given-up-replica-vouches-for-an-old-disk.md).

**Evidence.** A fifth of the random walks make most pairs fixed, and stop a node that an override has left running before the next disk goes bad. `TestAReplicaThatReturnsIsReadOnThreeMachines` has the case.
