# A table of pages, the newest first, needs a flag

**Class:** promise. **State:** open.

**Found by** a model that compared orders of rows with the last release.

**How it showed.** Five days of hourly rows stood in pages of 20. Each page was oldest first, and the pages were newest first. Import stopped and asked for `--day-start`. Nothing was saved. The last release read the table rightly.

**Cause.** A page's end cuts most dates in two, with the later half above, so [the check](a-gap-hid-that-a-day-ran-past-midnight.md) finds more rotated dates than ordered ones.

**Fix.** None; there was no time to try one. `--day-start 00:00`, which the message offers, saves the table as it is written. A date's first row here follows the last of the day before, which it does not in days that run past midnight, so that could tell them apart.

**Test.** `TestPagesThatAreNewestFirstNeedNoFlag`, expected to fail, in `internal/transfer/upload`.
