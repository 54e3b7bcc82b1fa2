# A day's end written 00:00 is missed if the rows give their own offset

**Class:** wrong answer. **State:** open.

**Found by** a model that tested the fixes to import independently.

**How it showed.** Three days had rows from 01:00 to 00:00 under one date each, beside a column that said `+01:00`. Each 00:00 was saved as it is written, a day before it was meant, with exit 0. The last release does the same.

**Cause.** [The check](a-gap-hid-that-a-day-ran-past-midnight.md) runs on sorted samples, which no longer have their rows' offsets. It looks for the dates of UTC, or of `--tz`.

**Fix.** None. Each sample would have to carry its offset through the sort, and `--day-start` would have to take times that have a zone. That was not tried. With the right `--tz` the check sees the day's end, and `--day-start` then works once the column of offsets is dropped.

**Test.** `TestADaysEndIsNoticedBesideAColumnOfOffsets`, expected to fail, in `internal/transfer/upload`.
