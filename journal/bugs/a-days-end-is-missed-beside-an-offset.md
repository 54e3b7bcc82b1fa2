# A day's end written 00:00 is missed if the rows give their own offset

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the fixes to import independently.

**How it showed.** Three days had rows from 01:00 to 00:00 under one date each, beside a column that said `+01:00`. Each 00:00 was saved as it is written, a day before it was meant, with exit 0. The last release does the same.

**Cause.** [The check](a-gap-hid-that-a-day-ran-past-midnight.md) runs on sorted samples, which no longer have their rows' offsets. It looks for the dates of UTC, or of `--tz`.

**Fix.** Each sample carries its row's offset through the sort, and the check goes by the dates as they are written. That holds for an offset in a column, a cell or a name, and for `--tz`, so the check needs no zone any more. The offset fits a sample's padding, and takes two bytes in the temporary file where it changes. `--day-start` now also takes times that have an offset or `Z`, since the message offers it for them. It still refuses Unix times.

**Test.** `TestADaysEndIsNoticedBesideAColumnOfOffsets` and `TestADayRunsPastMidnightWhereverItsOffsetStands` in `internal/transfer/upload`.
