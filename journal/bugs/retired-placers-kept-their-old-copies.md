# Retired placers kept their old copies of the map

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the manual's advice for an override, and got a forked map where it expected none.

**How it showed.** In simulations only. Five retired placers came back on old disks, one at a time, and each became ready. Later they restarted while they were cut off with most storage nodes, and went on with the map of their time.
Placers that an override had left out did the same on their own disks, long after they were ready again. On three machines it took one old disk and a partition, and the map then stopped until an operator chose a line.

**Cause.** The register counts a disk as bad until its member has accepted a value. The manual counts it as bad until its node is ready. A node that found that it was no longer a placer became ready without accepting anything, so its old copy stayed on its disk for good.

**Fix.** A node whose disk still makes it a placer or a founder, and that hears of a map without it, takes part in one round before it is ready. It hears of that from its former fellows, or from the map's reply to its replica.
The second way is for a placer that was cut off and never stopped. Its replica was ready within milliseconds of the links' return, while the placer still waited in a round for ten seconds.

**What was left.** A former placer whose disk is emptied does not know that it was one, unless it is a founder. That has [a fix of its own](an-emptied-former-placer-vouched-for-old-disks.md).

**Test.** `TestRetiredPlacersThatReturnOnOldDisksInTurnFormNoQuorum` and `TestPlacersThatARebuildLeftOutFormNoQuorumOnceTheyWereReady` in `internal/storage/placer`, and `TestAnOldDiskDoesNoHarmOnceTheGivenUpNodeIsReadyAgain` in `internal/storage/replica`.

**Cost.** One round of the map when such a node returns.
