# Ids in long titles are missed

**Class:** wrong answer. **State:** open.

**Found by** reading the code.

**How it showed.** In one run, import two files of `time,kw` with different times, under `Load of feeder MAR 1101` and `Load of feeder MAR 1102`. They become one series.

**Cause.** In a long title, only the word after "feeder" counts, and only if it has a digit.

**Fix.** None tried. Comparing whole titles would stop periodic files.

**Test.** `TestIDsInLongTitlesKeepFilesApart` in `internal/transfer/upload`, expected to fail.
