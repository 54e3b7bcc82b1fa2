Replaced by [A key is written once](a-table-of-series.md) in the layout of segments, and by [the ordered log](an-ordered-log.md) in digests and repair. The choice against Pebble holds.

# Own segments, not Pebble

The plan was Pebble for sealed chunks, and an earlier experiment showed that it scans well enough: 0.8 µs a series for a day from the page cache. The store uses only
its file-system interface, `vfs`, which gives the tests crashes and failing disks.

| Need | With Pebble, keyed by (day, series) | With own segments |
|---|---|---|
| A scattered 2% for at most twice the CPU of a full export, about 9 µs more a series for both replicas | 9.1 µs a series on each replica (earlier experiment) | 3.1 µs: postings give an ordinal, and a page and a chunk are read |
| 2,400 idle nodes | 1.2 ms of CPU a second each, three cores in all (earlier experiment), unless opened lazily | No goroutine |
| A full disk | A failed write to its log is fatal to the process | An error, and the next write tries again |
| Fresh samples | A key for each manages 0.3 million a second (earlier experiment), so a log and head of our own were needed anyway | The same log and head |
| Postings | A key for each label of each series and day, with the series' whole key in it | Runs of ordinals |

The Pebble side was not built again for this comparison; its figures are the earlier ones, from a quieter machine. What decided was that the log, the head and
the union of fresh and sealed samples had to be written either way. What Pebble would have added was the file format and the merging.

## What it takes to keep that small

- **One tree.** The index, the postings and the digests are the same immutable B+tree, searchable by key and by ordinal.
- **Postings by group.** Sorting the postings of a whole segment needs an external sort. Those of up to 32,768 consecutive series fit in memory, and a selector becomes a 4 KiB bitmap
  a group, whatever its regular expressions match. The price is three reads a group, for a query that matches nothing too.
- **Segments may span days.** A file for each day would make a series of 20 million minutes 14,000 files, and a scan of all time 14,000 cursors. So a segment is keyed by series and
  then time, and only the merge policy keeps large days apart.
- **No versions on samples.** Writes never store a timestamp twice, so order among segments matters only after a repair. Such segments carry a flag, and a merge takes along the flagged ones that it would jump over.

## Wrong guesses

- We expected postings to pay from the first series. A scan that is reopened for a slow reader evaluates a whole group to return a few series, so a cursor now tests its first 128 keys directly.
- We counted only buffers in a merge's memory. With 30 KiB label sets its cursors and page builders hold more than that, and a store of 16 MiB reached 18.
- Listing a label's values by reading all keys in bounded passes is quadratic. With passes narrowed by the postings, 200,000 values of 288 bytes take 4 s, not 20.
