# Telling a user that the look-back is too short

## The problem

Meters that report every 15 minutes were exported with `--step` or `--query`. A step looks back 5 minutes, so the sum was a third of the load, or "no series matches", with a `complete` trailer.
`lookback_delta` was ignored there. A flag for it helps only users who already know of the problem, so we wanted a warning too.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A longer default, or one that follows the step | Changes released answers, and differs from Prometheus. |
| Warn whenever a step falls into a gap | Every outage of one meter among millions would warn, and nobody would read it. |
| A second query that counts series with and without the look-back | Doubles a small export. A sample of shards would miss a few slow meters among many fast ones. |
| A new kind of record from the leaves | Every merge and fold must pass it on, and older leaves would have to refuse all exports with a step. |
| **Leaves watch each series' gaps, and a stream's end message carries the longest interval** | Built. It goes in a field of that message which was always zero, and which older nodes ignore. |

A series counts as too sparse if two things hold. At least half of its gaps exceed the look-back. And some step missed it while its newest sample was younger than the shortest of those gaps, so the meter was not even late.
So an outage causes no warning, and neither does a lost reading of a meter whose times coincide with the steps. A run of samples whose mean gap is under half the look-back is passed over without a loop, which is every run of a meter that reports each minute.

## What surprised us

An export of the one step 10:15 reads only 10:10 to 10:15, and never sees the meter that reported at 10:07. So an export now reads at least the hour before its last step. That costs nothing for longer ranges.

## What it cannot see

The warning is no part of the checksum or the manifest, and it is not kept across a change of node: if a leaf dies after the only sparse series, the warning is lost with it. A meter that reports less than once in the range read is not seen at all.
