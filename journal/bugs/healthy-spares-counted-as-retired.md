# Healthy spares counted as retired

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), who tried the new [wait for most storage nodes](../silence-gives-up-nobody.md).

**How it showed.** A shard moved to three spares, and later back. The spares returned on disks from in between, cut off with a root. A complete export had 10 of 110 samples, and a write got 204.

**Cause.** A node that had lost its first seat counted as retired, though it was not drained, and could take any seat.

**Fix.** It counts like any other spare. That alone would stop a cluster of four machines with one replaced and one dead, so the silent nodes must now be on three machines, as a whole shard is.

**Cost.** Dead machines that were replaced count as silent until they are drained or removed. Three of them, with half of the nodes, stop a cold start.

**Test.** `TestWhichSilentNodesStopAColdStart`.
