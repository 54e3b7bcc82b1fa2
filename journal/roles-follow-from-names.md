Replaced by [Import by a stated mapping](import-by-a-stated-mapping.md).

# A column's role follows from a flag, its type or a known name

## The problem

Import guessed roles from the cells: whether numbers came round in turn, what share of the rows a column told apart, whether each part of a series kept a rhythm.
Each wrong guess got a rule, and each rule stopped some sound table, which got an exception. `format/mapping` grew from 1,838 lines to 4,148 in one release, and 57 bug files named it. One type, `plan`, had 62 methods in 17 files. Nobody could predict a result from the manual.

Four open tests showed that this could not end. Two demanded a stop, and two no stop, for tables with the same cells: `time,pump,kw` may have two pumps, or the stage of one.
A fifth case made [a series of each sample](bugs/a-row-id-made-a-series-of-each-sample.md).

## Options

| Option | Why not, or why |
|---|---|
| More rules | The same cells mean different things, so no rule passes all four tests. |
| Always demand flags | Never wrong, but `time,meter,kw` would need them too, and every existing job would stop. |
| Guess, and say so | Import did say so, on standard error, which nightly jobs don't read. |
| Ask about all text under an unknown name | The simplest rule. But most tables describe their meters in a few such columns, and each would stop. |
| **Flags, types and known names; else stop, and print a command for each reading** | The rules fit in one table of the manual. |

The cells are still looked at, but only for their type, to stop, or to word a question:

- Text or an id under an unknown name is a label, and import stops if it changes within a series anywhere in the input. Then both readings have the same series, so no sum can differ. There is no threshold, and the check sorts keys only.
- The one exception is a column that can be nothing but a label. See [below](#long-tables).
- `meter` with changing numbers stops if no time repeats in the first rows. It may be what the meter shows, and as a label it would make a series of each row.
- Rows or columns that seem to run past midnight stop.

The commands are spelt out because `--label-column` and `--value-column` each name *all* of their kind. A command that settled one column would settle the others in silence, so each settles every column in doubt, and every unknown label too. Up to three columns get each mix of their two likeliest roles. More get two commands to edit.

An `assigner` makes a `layout`, which only holds the result. The cases are scripts that send each printed command through a shell, and record its result.

## What it cost and gained

| | Before | After |
|---|---|---|
| Lines of `format/mapping`, without tests | 4,148 | 3,145 |
| Lines of the check of labels in `transfer/upload` | 216 | 65 |
| Words of the manual's page | 2,921 | 1,017 |
| `--dry-run` of 5 million rows of CSV, 10,000 meters and one unknown label; three runs in turn on a busy machine of 32 cores | 2.3 to 2.5 s | 1.9 to 2.6 s |

We expected 2,000 lines to go. Half of that stayed, since it reads spellings and guesses no role: zones in names, ranges, placeholder days, and times in the names of columns.

Tables that went in before, and now need a flag: whole numbers under an unknown name; text under an unknown name that tells series apart whose times differ; two columns of times with unknown names; a time of day under an unknown name; columns that run past midnight, or have 00:00 out of order; a pandas index of filtered rows; and `series_id` without `labels`.

A known name is believed. A column `site` that holds a status cuts a series up, and floats under an unknown name are readings even if they number devices. Import names each role, and `--dry-run` shows the series.

## Long tables

At first, any unknown text that changed within a series stopped. A tester made 30 ordinary tables, and that stopped 7 that fd531f7c had read rightly, such as `time,meter,kind,value` and `ds,unique_id,y`.
There was nothing to ask: text is no reading, and the other command, which left the column out, failed with two values for one time.

| Option | Outcome |
|---|---|
| More known names | No end to them, and `type` is as often a status. |
| A label if any two rows of one time need it | A status beside one correction would cut every series up, and count that reading twice. |
| A label if every row needs it | One missing reading, or the end of the first 2 MB, would stop a job that passed the night before. |
| **A label if nine in ten of the first rows need it** | Chosen. It is a threshold, but below it import only asks. Above it, leaving the column out would lose about half of the rows or more. |

Its cells must also recur, as those of a row's id do not. Beside dates it must not have digits in every cell, since it may count periods.

## Wrong guesses

- Leading zeros first made any column an id. `000` and `500` under `ms` then became a label. Up to four such digits are now in doubt like other whole numbers.
- Once `--value-column` was given, whole numbers under `transformer` were a label, as they are beside `value`. They may be temperatures that the user did not want.
- The question about a column `period` first offered only to read it as periods or to leave it out. It may be a tariff's, so the question now waits until the other columns have their roles.

## Earlier figures

These are of commit 6105596, and left the manual with this change. With `--dry-run`, 10 GB of CSV for 10,000 series took 216 MB at the peak, 200 columns 242 MB, and 20 million series of one sample 369 MB. 200 columns of Parquet took 490 MB.
Five million samples went into four shards on one machine of 32 cores in 1.1 to 1.8 s from CSV, and 0.6 to 2.4 s from Parquet.
