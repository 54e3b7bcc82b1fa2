# Import by a stated mapping

## The problem

Import had been repaired nine times, and each independent tester (a model) broke it again. It took a column's role from about 570 known words and from the first 2 MB of cells. It read titles for the names of meters, and asked the cluster which of two readings was meant.
Six kinds of wrong answer were still open, all with exit status 0. `P24` alone became a series, where `P1` to `P24` were hours. `Substation South` joined North's series. A correction of `F1` counted beside `f1`.

They had one cause: the same header could get different roles from different cells. So a correction, which is a part of a table, could be read unlike the whole.

## The options

| Option | Result |
|---|---|
| A tenth repair | Each earlier one had either misread other tables or stopped sound ones. Two open tests demanded opposite answers for tables with the same cells. |
| A mapping for every table | Never wrong, but `time,meter,kw` would need a file. |
| Keep each feed's mapping in the cluster | It would catch a wrong `--tz` too. It needs a new kind of stored state, and a way to say which feed a file is from. Not built. |
| **The header and the mapping decide, and cells can only refuse** | Built. A part is read as the whole is, or not at all. Tables with reserved names need no flag. |

Four more rules follow from the same idea. A title is left out only where nothing can merge. `--replace` needs a saved sample in each series, which catches every respelling without knowing any. An export of computed values needs a label of its own. Guesses remain only where a person reads them: in the order of the printed commands, and in `--draft`.

## Where the first design was changed

A design review (a model) had proposed the rule, and had tried it only by hand. These parts changed when it met the tables.

| Proposed | Built | Why |
|---|---|---|
| A time under an unknown name has no role. | The only column that can be dates is the time. Likewise, the only column that can hold readings does. | A table must have both, so no part of it can be read otherwise. `ts`, `at` and `Zeit` are too common to refuse. |
| `1.1` under `feeder` is an id. | It is refused. | 94bc2de8 saved it as a reading, so a working command would have changed silently. `phase` may be an angle, too. |
| Eight names of labels | Fifteen, and eleven more, such as `transformer`, that refuse any number | With eight, `region` needed a flag. Believing all turned a transformer's temperatures into labels. |
| One value throughout refuses a reading. | It takes two rows to show that. | A file for each hour has one row. 48 test tables of one row were refused for nothing. |
| The repeated hour always needs `--repeated-hour rows`. | Only hourly rows do. | Rows that step back from 02:45 to 02:00 prove their order, since no sort gives that. |
| All files of a run must have one title. | Only files that share a series must. | The sorted spool shows that for free. |
| `HourUTC` needs a mapping file. | It stays UTC, and only a file overrules it. | The header states it, and so no command changes. |
| Only reserved names are saved in lower case. | So are all names of a header in capitals. | Databases write every header so, and `PF` then made a second series beside `pf`. |
| `--skip-untimed` skips only first and last rows. | Rows between readings count as titles. | Daily subtotals would have had no working command. |

**Commands are tried before they are printed.** The old code predicted which flags would work, with rules of their own that also had bugs. Now the command runs each candidate on the first block of up to 32 tables. It drops those that fail, and completes those that raise another question. `--draft` takes the first that works.

## How it was checked

The old tests were run with a probe that saved each table and its flags. 4,745 of those were then given to 94bc2de8 and to the new code, and all samples compared. Where the new code refused, each printed command was run too.

| 94bc2de8 | Tables | The new code |
|---|---|---|
| saved samples | 2,545 | saves the same |
| | 15 | saves them with a reserved name in lower case, and says so |
| | 1,110 | refuses, and prints a command that gives them |
| refused | 1,050 | refuses too |
| | 25 | saves them: a lone column `12:00`, whole numbers under `meter`, a status under `site`, or a first file whose title is as wide as its header |

The comparison found three silent changes that the ported tests had missed. A column `utc_offset` put the times in UTC, since its name has `utc` in it. A column `time` was lost beside `date` and `labels`. A spreadsheet's `serial_time` became a reading. Reading the old rules beside the new found a fourth: under `--label-column`, a spare id such as `account` became a reading.
About 1,300 of the small tables, the refused ones too, are now `TestEachTableGivesItsSamplesOrACommandThatDoes`, which also drafts a mapping from each, and demands the same samples of that.

## The price

The tests' hand-written tables are mostly hard cases, so these counts overstate what users will meet. Of 634 that needed no flag but `--tz` or `--label`, 249 now need one:

| First flag | Tables | For |
|---|---|---|
| `--label-column` | 70 | text or ids under a name that is not reserved |
| `--value-column` | 47 | whole or steady numbers under such a name, and names like `H2` beside dates |
| `--time-column` | 41 | several columns of times, or a time of day under an unknown name |
| `--drop-label title` | 22 | files of one run whose titles differ, if only in a date |
| `--drop-label` | 20 | a second time, a weekday and the like |
| `--tz` | 17 | a header of several words, or a title that names a zone |
| `--clock-column`, `--after-dash` | 10 each | `HE01` to `HE24`; times like `00:00-04:00` |
| `--header-line`, `--repeated-hour` | 6 each | two lines that may be the header; autumn's hourly rows |

Those include 14 of the 16 tables of the former `TestSoundTablesNeedNoFlag`.

The code shrank less than hoped: from 11,024 lines to about 9,900, where the review expected 3,200 fewer. The old guessing also knew the spellings of times, ranges and periods, and those had to stay. The mapping file, the draft and the trials are new.

Speed was measured on four cores of a busy machine, in turn with 94bc2de8, three times each. The figures are the client's CPU seconds and peak memory.

| Input | 94bc2de8 | Now |
|---|---|---|
| 4 million rows of two readings, `--dry-run` | 6.5 to 6.8 s, 222 to 232 MB | 6.3 to 6.7 s, 192 to 210 MB |
| The same, into a cluster | 6.7 to 7.9 s | 6.6 to 7.4 s |
| The same again, with `--replace` | 6.7 to 7.5 s | 7.2 to 7.7 s, since it now reads the samples that it replaces |
| 20,000 rows of 300 columns, `--dry-run` | 3.8 to 3.9 s, 254 to 260 MB | 2.6 to 3.2 s, 199 to 226 MB |
| 4 rows of 1,200 columns (one run) | 10.6 s | 0.05 s; 0.8 s for 20,000 columns |

## What is still believed

A status under `site` becomes a site, and an id with changing decimals under an unknown name becomes a reading. Without `--replace`, `F1` is another series than `f1`. A wrong `--tz` in a correction can overwrite the wrong hours.

An export of computed values is known by its manifest, or by [a mark in its own bytes](../docs/formats.md#computed-values). The mark is not in NDJSON's trailer, because users compare that line with the one that `sluice reference` prints. On each line it also outlasts `grep` and `head`.
Exports of earlier releases have no mark, and are now [compared with the cluster](what-a-header-leaves-out.md#exports-without-a-mark). A mark on raw exports too would tell them apart. That would change every raw NDJSON line, and refuse each raw pipe from a server that is not yet upgraded, so it was not built. A table that pandas or a spreadsheet has made from an export is believed too.

An independent tester (a model) then found [more cases of four kinds](bugs/imports-stated-mapping-had-gaps.md). Most were spellings and omissions, to which the rule had not yet been applied. The counts above are from before those fixes, which moved a few more tables to a printed command.

The last [spellings](bugs/a-correction-can-be-spelt-unlike-its-table.md) and [omissions](bugs/import-leaves-out-three-things-that-tell-tables-apart.md) were closed by one more rule: **every part of a table that is taken is read as the whole is, or refused.** Where a part is also a common table of its own, as a lone `1.250` is, it is the whole that must state its spelling.
Refusing every decimal comma in a comma-separated file was considered, since a correction may bring the first value above 999. That would stop unambiguous files, so a new `1.250` is a fraction unless the mapping says otherwise.
A first draft asked about all times with three zones' offsets, and stopped one sound table of the tests. Now it asks only if some of them could pass for ranges. Of the 1,292 recorded cases, 228 needed no flag, and none of those has come to need one. Two CSV exports under `--unchecked` now need `--as-raw`, and two files that begin or end in the repeated hour need `unbroken` in place of `rows`. Among the tables that Python's libraries write for the tests, the one with a list named `tags` now needs `--drop-label tags`.
