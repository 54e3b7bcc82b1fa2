# A mend stalled for minutes beside another damaged segment

**Class:** hang. **State:** fixed.

**Found by** [the outside check](../outside-check.md), before any release had it.

**How it showed.** A replica whose files were all damaged was not ready after two minutes. In a test of 71 KB, the mend read 500 MB.

**Cause.** It came with the fix of [the mend that fetched the whole store](a-mend-fetched-the-whole-store.md), which lists what a segment's neighbours hold. Where a neighbour was damaged too, it tried again for each series and each day of the range. The checker's samples span 57 years.

**Fix.** It goes on with the next series. The first guesses were a timeout on a peer and a wait for memory, since some stalls took about 30 s. The stack showed the mend at work.

**Test.** `TestAMendBesideADamagedSegmentCostsNoReadForEachDayBetween` in `internal/storage/store`.
