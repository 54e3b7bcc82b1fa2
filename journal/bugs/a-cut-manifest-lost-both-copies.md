# A cut manifest lost both of its copies

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** With a byte cut off each manifest, after the logs were trimmed, all stores moved to `damaged`.

**Cause.** `decodeManifest` found the border between the copies by halving the file's size. One block with EIO also failed the whole read.

**Fix.** If the halves fail, a running checksum finds where a copy ends. Unreadable blocks count as zeros. The scrub now also compares the halves: a file that is cut to just one copy has a right checksum.

**Test.** `TestACutManifestIsReadFromItsFirstCopy`, `TestAManifestOfAWrongSizeIsWrittenAgain`, `TestAManifestIsReadAroundABadBlock`.

**Cost.** None. The format is the same, so both copies of a small manifest still share a block, whose loss costs a refill.
