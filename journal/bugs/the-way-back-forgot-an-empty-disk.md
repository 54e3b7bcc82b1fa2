# The way back from the upgrade of format 1 forgot a node on an empty disk

**Class:** promise. **State:** fixed.

**Found by** a model that followed up leads from reading the code.

**How it showed.** A node was started on an empty disk while its shard's conversion waited. After the manual's way back, the old binary refused that disk, and the shard waited for it. Nothing was lost.

**Cause.** The new binary formats an empty disk at once, and the manual's steps left that in place.

**Fix.** The steps now empty that disk again. It holds nothing, since it is refilled only once its shard has finished. The node cannot put the formatting off: its peers may be down, and it must take part in an override.

**Test.** None in the suite, since only the manual changed. The steps were run with the binary of dc8c9cd: the disk was refilled, and all 1,000 samples were read.
