# A lone range was taken for an offset

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), who set out to break [import's new questions](../a-second-reading-is-a-question.md).

**How it showed.** A day of ranges was read rightly, but its one corrected row, `04:00-08:00`, overwrote 12:00. `16-OCT-2026 04:00-05:00` overwrote 09:00, and `07-08` under `hour` overwrote midnight.

**Cause.** Ranges were known by the pattern of many rows, and too few rows meant an offset. The T of OCT passed for that of ISO 8601. Text under `hour` counted as a repeat of a time that had no hours.

**Fix.** An offset now needs evidence too: as ranges, the cells would overlap or last over 12 hours. Otherwise import asks, and `--after-dash` answers. No earlier flag could: in New York, `--tz` fits both readings of `04:00-05:00`. The T must stand between digits.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/fragments`; `TestAMadeUpTableIsReadExactlyOrAskedAbout` in `internal/transfer/upload`, which now has tables of one hour.

**Cost.** Daily times with a western offset and no seconds, such as `2027-01-14 00:00-05:00`, need the flag. After a T, only a range that is one of a day's equal parts raises the question. `T00:00-04:00` on several days stays an offset, since programs write dates so. That is [still open](a-part-of-a-table-is-read-unlike-the-whole.md).
