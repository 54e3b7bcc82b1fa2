# Comparing before resuming

A night's export was killed midway, late readings arrived, and `--resume` exited with 0. The saved series lacked the readings and the others had them. The manifest's `began` was true, but nobody reads it:
the manual says to pick up late readings by running the same command again, and that command has `--resume`.

| Option | Verdict |
|---|---|
| Only print as of when the saved series are | The job runs with `--quiet`, and its result would still be a mix. |
| Never resume | An export over a slow link takes hours. |
| Have each shard say whether the range of time has changed | It is cheap, but blind to the selector. Among 1.5 billion series some sample is always late. |
| Fetch the saved ranges again, and compare in the client | That takes the link as long as the export did. |
| Have the workers compare | It would scale with the cluster, but needs a second kind of task, and does nothing for a client's export. |
| **Have a root compute each saved range's trailer** | The checkpoint has the checksum already, and a piece's summary has its share, so the root decodes and sends nothing. |

For 200,000 generated series of a day, 288 million samples, on four shards of one busy machine, the trailer took 0.28 to 0.31 s and the export to Parquet 1.04 to 1.21 s, in three turns. It was not measured at full size.
Up to 16 ranges are compared at once, spread over the roots.

A range is the unit, so a client without `--parallel` starts again after any change to what it has saved. A checkpoint can lie inside a series, which is why the request has `through_time`.
Once a single file's ranges are all done they are joined in place, so a change then redoes all of them.

A range of time that had not ended when the job began is not compared. It changes every second, so a backup with `--all-time` would never resume, and even a run without a break holds later writes for some series only.
The job says as of when the saved series are, and `began` stays. The same goes for a root of an earlier release, and for a missing shard under `--allow-partial`, where redoing would throw away the only copy at hand.

## Unfinished files

After an interrupted rerun, `night/**/*.parquet` matched the parts in `DAY.partial` too. DuckDB's patterns pass over no name, and pyarrow and Spark read any ending, but pass over `_` and `.`. So both are needed:
a part ends in `.tmp` until it is published, and each entry of the staging folder begins with `_`. A hidden staging folder would have done for the second, but users and `sluice import` should see that an export is unfinished.

While a folder is exchanged, its parts have their final names inside the staging folder: the new ones for two renames, and the old ones until they are removed. Naming the parts after the exchange would show a manifest without its files.

## A survey of a query

The survey moved a query's start to its last step, to evaluate one step for all. That changed `range()` and `start()` too. The plan now keeps the range and evaluates the last step.
A small result is also read at all steps, for at most 5 s, since a few series may all have ended before the last.
