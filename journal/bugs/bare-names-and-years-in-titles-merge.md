# Bare names and years in titles merged in one run

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model). Reading the code showed the last two forms.

**How it showed.** One import made one series, with exit status 0, of:

- files for different days under `Scenario 2030` and `Scenario 2040`;
- blocks of one file under `Harbour` and `Mill`, with `--skip-untimed`;
- files under `Consumption` and `Generation` with the same `meter` in a column;
- files with different titles that shared a feeder, but not in their first rows.

**Cause.** Four guesses: that any year is a period, that an unknown word between rows is a remark, that a meter makes the title needless, and that the first row stands for all.

**Fix.** They are gone (`format/mapping/merges.go`). Titles are compared for each series that two tables really share, beside a meter too. A year, `Q2` or `v2` is part of the name, unless it stands in a date, or is a year that the rows have and no scenario's. A skipped line with rows of one series above and below raises a question, unless it is a total, a period, or a line that also opens the file.

**Wrong guess.** At first any flag that settles a file's title also passed its inner headings. A daily job with `--drop-label meter` would then have merged blocks under `Meter 12` and `Meter 13`.

**What it leaves.** Names that look like months, and a file with no title beside a titled one, [still merge](meters-in-titles-merge-across-runs.md).

**Test.** `TestTablesUnderBareTitlesDoNotMerge`, `TestStackedBlocksUnderBareTitlesDoNotMerge` and `TestPagesTotalsAndFootersAreNoNewBlocks` in `internal/transfer/upload`.

**Cost.** These need the printed `--drop-label title`: a remark like `Confidential` between pages, one meter's files whose titles differ in a word, and yearly files whose times do not spell the year. An import keeps the key of each series of its titled tables in memory, and with `--skip-untimed` looks one up for each sample. Speed was not measured.
