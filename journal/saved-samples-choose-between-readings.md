Replaced by [Import by a stated mapping](import-by-a-stated-mapping.md).

# The saved samples choose between two readings of a table

## The problem

[Four passes](a-second-reading-is-a-question.md) moved one border back and forth. `date,site,H2` is a day's hydrogen, and also the correction of one hour of `H1` to `H24`. A rule that sees only the file either refuses the first or misreads the second.

## Options

| Option | Outcome |
|---|---|
| Keep each feed's mapping in the cluster, as the last entry proposed | Not built. As series, the records would show in users' exports and counts. In the map, they would need a new format and the admin's token. Neither would know what cbf88cf3 imported. |
| Ask at every such shape under `--replace` | Jobs that always replace would stop, and a part that fills a gap would still be misread. |
| **Read the table plainly, and look in the cluster for what the other reading would have left** | Chosen. It needs no format, and works on old data. |

## The mechanism

A table's layout has *rivals*. Each has a question, the series that the other reading would have made, how far to look, and a test of a saved sample. Import runs one query for each rival and batch, and stops at the first sample that fits. A rival only asks; it never picks a reading.

| The table has | The other reading | What shows it |
|---|---|---|
| numbered columns beside dates | hours of one series | that series, with several samples a day if it has the table's labels |
| a lone `T06:00-10:00` | a range | a sample at 06:00, and none before 10:00 |
| a label with a word or two | readings in an outage | a series with the column's name |
| a meter only in its title | another meter than before | any other sample in its series |

A sample that the input repeats exactly shows nothing, so a rerun never asks. If a sample cannot be read, or a replacing token may not read, import asks.

These guesses are gone: that `--day-start` makes hours of a few columns (`--clock-column` says so); that a lone midnight is a block; that one `H2` or `HE2` is an hour; that a single table's rows overrule `--after-dash`; and separate rules for short and long titles. The lists of known words have grown, since titles and statuses leave no trace in the cluster that could replace them.

## What is refused

Each was run with cbf88cf3 and with this change.

| Inputs | Another outcome |
|---|---|
| 261 variants of five tables, as spreadsheets and people save them, in dry runs | none |
| The 14 groups of earlier failing inputs | none |

So no file of either set is newly refused. These others are, and each has two readings:

- The second file of a meter or site that only its title names.
- Under `--replace`, some numbered periods with neither 0 nor the day's last, and a lone range that ends by noon.
- Ranges like `07-08` beside dates, whole floats where a device would stand, and `Shutdown` in place of readings.
- A second file for the same times that differs in a short code under an unknown name.

The questions of earlier passes stay, such as those about a daily `12:00`, `HE17` or `H17,H18`, and a file for each `state` by its full name.

## What it costs

A million rows for 20,000 meters with one rival, into one shard, took 3.1 to 4.2 s in three runs, for 2.3 to 3.5 s before. That was on 32 cores at a load near 100. A table without rivals sends no more queries.

## Tests

Besides the 1,000 single tables, 410 seeded feeds go into a real cluster, file by file. Each file is read exactly or saves nothing, a plain one is never refused, and every printed command is run. That found [commands that failed](bugs/printed-commands-failed-or-went-in-circles.md).

## Wrong guesses

- A column's place was first dropped as evidence against a status. That stopped a file for each town under `Ort`, and for each `source`. It counts again, but not for codes like `E`.
- Any word after "meter" in a title was its name. `Meter type: E350`, `Site: All sites` and `Station data 15 min` then stopped their second day. `Area: 1200 m2` and `Feeder Currents` still do.
- A sample at the start of a range was to show it. An hourly job in New York has one at every hour, so the range must be empty too. A gap of just that shape still raises a needless question.

## What it cannot do

A tester then found that this change [failed both ways](bugs/imports-fifth-repair-failed-both-ways.md). That entry says which of the rules above were narrowed or undone.

A first import has nothing to compare with, so [an unknown word for an outage](bugs/some-columns-get-a-wrong-role-unasked.md) still becomes a label there. `--dry-run` without `--server` shows only the plain reading.
