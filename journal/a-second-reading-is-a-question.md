Replaced by [Import by a stated mapping](import-by-a-stated-mapping.md).

# A second reading is a question, and the cluster is asked first

## The problem

A tester (a model) used import as a planner would, and had it misread ordinary files in over a dozen ways, nearly all with exit status 0. They had two causes.

1. [Roles follow from names and types](roles-follow-from-names.md), but the first rule that matched won, and what spoke against it was thrown away: a column, a line, half a cell.
2. Each file was read by itself. A correction whose status or columns differed from the original's got other series, and nothing compared the two.

## Options

| Option | Outcome |
|---|---|
| Save only under a stated mapping | Never wrong. But `time,meter,kw` would need one, and every job would stop. |
| Keep each feed's mapping in the cluster | A new format, and no help for what is saved already. |
| Never make a label of unknown text; always set `column` | Series would follow from the header alone. Jobs that follow the manual would move to new series in silence, which is the bug again. |
| **Evidence against a role adds a role, and two roles are a question. Then compare the result with the cluster.** | Chosen. The saved series are the record of how earlier files were read. |

## In the table

Three tests of the first rows serve most rules:

- `repeatsTime` maps the rows' times, and compares a column with them. It decides whether `day` or `run_time` may be left out, and whether `year,month` rival a date.
- `changesWithin` says whether rows differ in one column and in none of some others. It tells a meter's number from what it shows, finds merged cells, and removes printed commands that would end in a clash.
- `chooseOfTwo` weighs the header against the line above it.

These guesses are gone: that any `t` or `day` in a name makes a spreadsheet's days; that a repeated time proves `meter` an id; that five padded digits are one; that `min` is the minute; that a time in UTC goes with any date; and that sorted twins, or two lone rows, are oldest first.

## Against the cluster

The spool is sorted by series, so import takes up to 16,384 series or a million samples at a time, and exports what one selector with lists of their values matches. Memory is bounded by that batch.

Two series are *kin* if they differ only in what may be a status, in whether they have `column`, or, under `--replace`, in labels that one of them lacks. Import stops if a sample is new to its own series, and a kin has its time. A rerun therefore never asks again. `--new-series` is the answer for series that really are different.

A table's only label, places aside, counts as a status only if it looks like one, follows the readings, or under `--replace`. Otherwise a file for each store, as `time,store,kw`, would stop.

## What it costs

| | Before | After |
|---|---|---|
| 1,000 seeded tables, of which 159 are plain: misread | 133 | 0 |
| 265 variants of five tables, as spreadsheets and people save them: another outcome | | none |
| Earlier failing inputs, 14 groups: another outcome | | none |
| 2 million rows of CSV for 20,000 meters, into two shards; the client's processor time in four runs, on 32 cores at a load near 280 | 5.6 to 5.9 s | 5.9 to 6.4 s |
| The same, by the clock | 4.6 to 6.7 s | 5.3 to 7.3 s |

So no variant and no earlier input is newly refused. Of the project's own cases, two were: a lone `mins` of 30, which may be a duration, and quarter-hours sorted by local time on the long day. Each bug's file names what else now needs a flag. So do a date or a time of day under a name that does not say when, such as `interval`, and other numbers beside times of day, such as `Daily kWh`.

A table now needs every shard to be readable, where it needed only its own. Files that share a meter and differ in a constant column, as `direction` does, need `--label-column` once they meet in the cluster.

## Wrong guesses

- Any whole floats with about as many rows each were to be devices. A transformer's 32.0, 33.0 and 34.0 kV then stopped.
- A command was hidden if its column told two rows apart. Rows that agree in their readings do not clash, so that hid a good one.
- The command for a correction took the labels of the last kin that was found. Beside `column="kvar"` and `column="kw"` that was right only by the alphabet. Now the column's own name decides, and with several kin no such command is printed.
- Ranges were first looked for after a `T` as after a space. That made a range of New York's daily `T04:00-05:00`. Likewise the title `Time zone,UTC` became the header above `time,kW`. No test showed either; 45 more tables did, run through the old program and the new side by side.
- The seeded tables found three faults in the new rules: data taken for a header, `040000` taken for a day's number, and a register taken for an id.

## What a second tester found

Ten scripts broke the first version, six of them by faults that it had brought. Most had one shape: a rule took its evidence from many rows or columns, and fell back on a guess where there were few. A correction is just such a file, and the seeded tables had at least five hours each. They now have one or two as well, and a second test cuts columns from a row for each day.

The repairs prefer a column's place to its name: before the readings or after them, next to the hour, or beside a column with a like name. A daily `T04:00-05:00` is now a question after all, since one corrected row of ranges looks the same.

A third tester [broke those repairs too](bugs/imports-second-repair-misread-plain-tables.md). The rule since: a table that a release read rightly is read the same, or asked about if it has two readings. A new rule may ask, and never picks another reading.

## Why narrowing keeps failing

Four passes moved one border back and forth. A sound table and a misread one often have the same shape, so a wider question refuses the first, and a narrower one [guesses at the second](bugs/narrower-rules-let-misreadings-back-in.md). What falls outside a rule is read in silence, and each rule was fitted to the last tester's files.

The missing fact is in no file. The next mechanism should be the option rejected above: keep each feed's mapping in the cluster, once a user has confirmed it, and read later files and corrections by it. Questions can then be wide, since each is asked once. [What was built](saved-samples-choose-between-readings.md) takes that fact from the saved samples instead, and ends most of the next list.

## What no file shows

- Hourly rows that were sorted the other way are, time by time, a download in that order.
- A device's number as one float throughout a file, or a status under a known name as one unknown word, look like a steady reading and a name.
- Some numbered periods of a day do not show whether the whole day counted from 0. They are counted from 1.
- A meter that only a title names is compared with the titles of the same run. The cluster keeps no titles.
- A joined file whose status has neither a known name nor known words looks like one of imports and exports, unless `--duplicates` is given.

Remarks, row numbers, totals beside times of day, and times that can be nothing else, such as `end` or `install_date`, are still left out with a note. The manual promised that, and asking would stop plain files.
