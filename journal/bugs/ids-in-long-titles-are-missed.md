# Ids in long titles are missed

**Class:** wrong answer. **State:** fixed.

**Found by** reading the code.

**How it showed.** In one run, import two files of `time,kw` with different times, under `Load of feeder MAR 1101` and `Load of feeder MAR 1102`. They become one series.

**Cause.** In a long title, only the word after "feeder" counts, and only if it has a digit.

**Fix.** One function reads short and long titles. After a word for a thing it drops dates, weeks and words like "readings". The name is the next words with capitals or digits, up to its number. Comparing whole titles was not tried, since it would stop periodic files. The first version took the 2001 of `Feeder MAR 2001` for a year, which an older case showed.

**Test.** `TestIDsInLongTitlesKeepFilesApart` in `internal/transfer/upload`.

**Cost.** None measured. A title without a known word for a thing, such as a bare `Harbour`, is still passed over.
