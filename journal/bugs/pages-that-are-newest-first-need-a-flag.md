# A table of pages, the newest first, needs a flag

**Class:** promise. **State:** fixed.

**Found by** a model that compared orders of rows with the last release.

**How it showed.** Five days of hourly rows stood in pages of 20. Each page was oldest first, and the pages were newest first. Import stopped and asked for `--day-start`. Nothing was saved. The last release read the table rightly.

**Cause.** A page's end cuts most dates in two, with the later half above, so [the check](a-gap-hid-that-a-day-ran-past-midnight.md) finds more rotated dates than ordered ones.

**Fix.** A date that a page's end cuts has both of its neighbours between its halves: the next date goes on from its last row, and the one before leads up to its first. Such a date now counts as explained, as a shuffled one does. One neighbour is not enough: a table that is sorted by the hour, with the newest date first, has that too, and may well run past midnight. So a table of only two dates still asks.

**Test.** `TestPagesThatAreNewestFirstNeedNoFlag` and `TestPagesOfAnySizeMayRunAgainstTheirRows` in `internal/transfer/upload`.
