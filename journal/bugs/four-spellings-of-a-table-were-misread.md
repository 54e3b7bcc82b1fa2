# Four spellings of a table were misread

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Import exited with 0 after each of these:

- The time `2603201015`, which a meter logs for 20 March 2026, became a Unix time of 2052.
- Under `time,kw,comment`, the unquoted `941,5` was saved as 941, and its fraction left out with the comment.
- A first column without a name, with the ids 4711, 4712 and 4713, passed for an index, so three meters became one series.
- Times under `localtime` were read as UTC, although `local_time` asked for a zone.

**Cause.** Each had a guard that knew only a near twin: a year of four digits, a group of thousands, an index of one or two rows, a name of several words.

**Fix.** The four guards now cover these cases, and import asks. Ten digits are doubted only from the Unix year 2030 on, since today's Unix times often spell a date of 2018 by chance.

**Test.** The last two cases of `times` and of `roles` in `internal/cli/testdata/import`.
