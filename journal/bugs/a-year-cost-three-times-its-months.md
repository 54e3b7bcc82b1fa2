# A year cost three times its twelve months

**Class:** slow. **State:** fixed.

**Found by** a model that timed Sluice beside VictoriaMetrics.

**How it showed.** On four cores, a year of 2,000 series took 6.4 s to export, and its twelve months 2.0 s together. Storage used 14.0 CPU-seconds against 2.5.

**Cause.** A scan takes each series through every day's segment. Its 1 MiB for cursors held the pages of about 150 segments, so for the others each series read the page again, and often the directory.
Its 384 KiB for reading ahead gave each of 365 cursors less than one chunk.

**Fix.** A scan of many segments borrows Elastic memory: first a page for each cursor, then 16 KiB of chunks each. That is 10 MiB for a year. It takes at most half of what is free, and gives all back when it is parked.
The year then took 2.4 s.

| Other ways | Why not |
|---|---|
| A larger `ScanBytes` | Every small query would reserve it, and a node of 64 MiB could open one scan. |
| Keep only the next rows of each page | It saves the pages, but each chunk still costs a system call, which a month does not pay. |
| Segments of a month | Retention, edits and backups all rest on [a segment for each day](../a-segment-for-each-day.md). |

**Test.** `TestAYearReadsNoMoreThanItsMonths` in `internal/storage/store`. Without the fix the year reads 135,000 pages, and its months 6,300.
