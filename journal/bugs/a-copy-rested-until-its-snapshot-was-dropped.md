# A copy rested until its snapshot was dropped

**Class:** hang. **State:** fixed.

**Found by** a mutant that survived. A slow refill no longer kept its snapshot, so the rule for that snapshot's room was never needed.

**How it showed.** A disk stalls in the first seconds of a refill. The copy then stands still, for minutes at worst, and after 30 s its source drops the snapshot. No release had this.

**Cause.** A copy [keeps below its disk's best rate](../copies-that-yield.md). If the only span so far held one small part and a stall, that rate is tiny, and the next large part earns a very long rest.

**Fix.** A rest lasts a second at most. The next span is then faster, and so corrects the rate.

**Test.** `TestACopyWhoseDiskHasStalledRestsTooBrieflyToLoseItsSnapshot` in `internal/storage/replica/refill`.
