# The nights as one table

A planner registered a week's files as an Iceberg table by hand, and it worked until a night was exported again: the export deleted files that the table named, and every scan failed.
With `--if-changed` that would happen daily. So the job keeps the table itself (`transfer/lake`, `format/iceberg`).

## Whose files

| The table names | Why not, or why |
|---|---|
| The files in `--out`, and a refresh leaves the old ones there | Every reader of `*.parquet` would count rows twice, and `verify` refuses such a folder. |
| The files in `--out`, and a refresh moves the old ones away | A reader of the old snapshot still has the old names. |
| Files that the workers upload twice | Twice the traffic, a second commit inside the first, and nothing for a night that is fresh. |
| **Its own copies, made after the export is published** | Hard links on a disk. In a bucket the store copies, and the nights take twice the room. |

So the table is *derived*: one step makes its night equal to what `--out` holds now. It does not matter whether the export was just written, refreshed or found fresh, and a killed job needs no record.
A refresh copies only the files whose name, size or CRC has changed.

## The commit

A commit creates `vN.metadata.json` if there is none, and then moves `version-hint.text` with `If-Match`. Committing by the hint alone would save a step,
but needs unique names for the metadata, and Hadoop's readers take only a number. Whoever finds the hint behind moves it on.

Old versions are deleted, so a job that slept can create one again, and believe that it has won. Therefore no write counts by its answer: the job loads the table again, and sees whether its night is there. That also covers lost answers.

**One rule orders jobs and finds garbage.** An attempt reads the table's version, then the export's manifest, and commits only if that night has had no commit since.

- The attempt before it had committed before this one read the export. So a night never goes back.
- Its files carry that version in their names. Once the night has a later commit, those that no snapshot lists can never be listed, and anybody may delete them.

Iceberg's usual way is to delete unlisted files after three days, which trusts clocks, and loses data if a job stalls for longer. Clocks here only expire snapshots.
A snapshot's age counts from the commit that replaced it. Counted from its own, as Iceberg does, the snapshot of a quiet table would go the moment that it is replaced.

A job that has been overtaken, goes on copying and is then killed leaves files without a mark. [The next run that commits finds them](bugs/an-overtaken-job-left-files-in-a-table.md).

`TestSchedules` interleaves three jobs request by request, with kills and refreshes, and reads every snapshot after each change. 3,000 schedules pass. Of seven broken copies, 50 schedules caught five.
One of the others, a tidy that ignores the rule, has a test of its own. The last skips a second look at the hint, which matters only to a job that sleeps through a whole expiry in the middle of one load.

## What readers want

| Finding | So |
|---|---|
| `day(timestamp)` is refused for an Oslo day, which spans two of UTC. | The partition is a column `night`, which only the manifests hold. The specification has readers fill it in. |
| Polars needs field ids, and microseconds. | All Parquet has ids. Microseconds widen each uneven time by ten bits: the generated mix grows by 23%, and meters with even times by 1%. So only a table's nights have them. |
| Polars fails on a null in `null_value_counts`, which the specification allows. | We write that map, and the bounds, even when empty. |
| A column that is added later is null in earlier nights, and a filter on it would skip them in silence. | Other label columns are refused, and ids can be places. |
| Without `s3.region`, pyiceberg asks Amazon for the bucket's region, also beside another endpoint. | The recipe gives it. |
| A cluster that has lost data, once `--out` has been cleaned up, would empty the table. | Each night keeps its export's manifest in its Avro header, and has guards of its own. |

The bounds of `timestamp` are the day's, and not the first and last sample's. That spares reading footers, and the table's properties tell engines not to answer `min` from them.

pyiceberg 0.11.1 and Polars 1.44 read the table, on disks, SeaweedFS and MinIO. No other reader was at hand: conda-forge has neither DuckDB's extension nor Spark's, and Debian's ClickHouse is older than Iceberg.

## The library

| Linked into `sluice` | Stripped binary | An idle node's private memory |
|---|---|---|
| Nothing | 38.2 MB | 5.4 MiB |
| iceberg-go 0.6.0, with its tables and catalog | 80.6 MB | 18.1 MiB |
| **`twmb/avro`, and 400 lines for the three formats** | **39.6 MB** | 50 KB more is allocated at the start |

[The costs](../docs/lake.md#costs) are in the manual.
