# What a scan passes over

Three costs grew with things that a query did not ask for. The figures are of the store alone, with series of 15 samples, as the fastest of nine scans on a busy machine:
`go test ./internal/storage/store -run - -benchtime 1x -bench 'EndedSeries|Tombstones' -series 100000`. Commit a9136c6 was run once, with 200,000.

| | Commit a9136c6 | Now |
|---|---|---|
| An export while 250 deletions of one meter wait, against none | 35 times | 1.05 to 1.23 times |
| An export with nine ended series for each live one, against none | 10.6 times | 1.45 to 1.73 times |
| Label names | 139 ms | 0.2 ms |
| The same, with ten times the series in the table | 898 ms | 1.0 ms |

## Deletions

Every tombstone's selector was tried on every series. Now each selector is filed under texts that it spells out for one label: whole values, their beginnings, or parts.
It is tried only on series with such a text. We pick the texts that the fewest other selectors share.
Resolving each deletion to series' numbers when it is applied would be quicker to read. But applying would then read the table, and a bitmap for each tombstone has no small bound.

At first each reader built its own index. So that had to be small, at 16,384 whole values, and long lists and all patterns stayed outside it. Now the readers of a store share one, which the deletions' budget pays for.
These figures are of a million series, with `-bench Tombstones -series 1000000 -deletions N`, on 32 cores that other work kept busy. Commit 3d8839f was run once, and the new code twice.

| Each deletion names | A scan with 250 waiting, on 3d8839f | Now | With all that are admitted: 4,096, or about 3,200 lists | Purging 250, before and now |
|---|---|---|---|---|
| One meter | 1.15 times | 1.09 to 1.18 | 1.20 | 0.2 and 0.3 s |
| 200 meters | 38 times | 1.14 to 1.19 | 1.44 to 1.55 | 8.7 and 0.5 s |
| A prefix | 38 times | 1.22 to 1.23 | 1.27 to 1.30 | 8.2 and 0.4 s |
| A suffix | 35 times | 1.19 to 1.30 | 1.41 to 1.43 | 8.4 and 0.4 s |

The aim was 1.2. At the limit, 6 to 8% of the series are really deleted, and must be matched. A profile of one run with 3,139 lists, in which a scan took 597 ms for 357, divides the extra time about so:
38% for lookups in the index, nearly all in the function that reads its filter; 27% for matching the series that the index offers; 17% for finding the label in each key and keeping the candidates; and 18% elsewhere.
Sharing a lookup among neighbouring series, and halving that filter, took the worst case from 1.62 to those figures.

The index alone left the purge of 3,000 lists at 24 s. The inspection looked each value up in each group of postings. It now reads all keys where that is cheaper, and the purge takes 0.7 s at most.

A selector that spells out nothing, such as `{id=~"(?i)m7"}` or one with only negative matchers, is still tried on every series. So are deletions of one selector for many ranges, on the series that it picks.

## Series that have ended

The table lists every series that has a sample on any day, and a scan looked for each in the day's segments. Ranges of numbers do not help, since some old series always live on.

| Option | Why not |
|---|---|
| Walk the segments, and look the keys up by number | A random read for each series. |
| Store each segment's set of numbers | It needs memory on every node, and the second release's segments have none. |
| A table for each day, as in Prometheus | That writes every key every day, which [the table of series](a-table-of-series.md) was built to avoid. |
| **During the scan, collect from the segments' pages the numbers of the series that they hold** | Chosen. |

The collecting advances by a page for every four series that were looked for in vain. So a scan of few series, or of a table without ended ones, pays nothing.
The goal was 1.3 times, and was missed. Ended and live series share blocks of keys, so every block is still read and split into rows, at about 30 ns for each ended series.
With real processes, 100,000 live series took 140 ms with the ended ones and 93 without (medians of 15), and their label names 3.1 and 2.2 ms.
That shows only where series have few samples. Avoiding it would take separate table files for ended series.

## Lists of labels

A list must hold only what has a sample in the range, so it read every series. Postings alone would be quick, but would list what was deleted or has ended.
Now the postings pick the series with a name or value that the list lacks, and the scan checks those. As the list grows, more of the picked series add nothing to it. Once they have cost more than a fresh look at their group's postings would, the scan takes that look.
The newest series have no postings. They are grouped by their metric and label names, and one that adds nothing rules out all of its group.

The cost is still a few reads for each group of up to 32,768 series, or about 1 ns a series where it was 700. A name whose series have all ended costs a look at each of them.
