# Import accounts for every cell

## The problem

Import had just been rebuilt on [one rule](import-by-a-stated-mapping.md), and an independent tester (a model) still found eleven silent misreads in 25 minutes. Several came from commands that import had printed itself.

The rule says how a table is read, and nothing looked at the result. Most misreads hid behind one of two things. `--skip-untimed` skipped whatever no rule had recognised. And two readings that a wrong time had put on one instant passed for duplicates if their values were equal, as they often are at night.

## The options

| Option | Result |
|---|---|
| One more rule for each misread | Not built. Each earlier repair of that kind had left its neighbours open. |
| Spell each instant back into the text of its cell | Not built. It needs a printer for every spelling, and would have caught one misread of the eleven. `28.12.99` is a right spelling of 2099, and 02:15 of both passes. |
| **Check the result against the cells and the neighbours** | Built. The checks need to know nothing of how a row was read. |

## The checks

| What must hold | Where | It ends |
|---|---|---|
| Each number in a column of readings is a sample, or is named by `--absent`, or stands in a row with a word that marks it. | `mapping/account.go` | Merged dates |
| A skipped row with numbers and no sure caption has its columns' sums or statistics. No reading follows one with words for those columns. | `mapping/body.go` | Lost times, and second headers |
| The zone's clocks show each saved instant as its row does. Rows that are spelt differently are different instants. | `spellback.go` | Winter time all year, taken for ends of intervals |
| The step across the clocks' step back agrees with the others. A long day has more periods. A day's rows are in order from its stated start. | `repeatedhour.go`, `mapping/longdays.go`, `dayend.go` | Repeated rows, periods by the clock, and gas days |
| A pattern gives the same labels however greedily it is matched. | `mapping/title.go` | Merged substations |

A command is tried with all these checks before it is printed, on the first 200,000 samples and a block of each further table. One that fails is no longer printed for want of a better one. Only input that allows no trial, such as a long pipe, still gets untried commands, and the import itself then checks them.

Four misreads were plain mistakes, which a check would only have turned into refusals. Those are read rightly now: the century, a range's offset, ranges as names of columns, and a second 02:00 among ends.

## The generated test

`TestAGeneratedSheetGivesItsSamplesOrNothing` spells known samples as a sheet: six forms, four zones, both changes of the clocks, four separators and encodings, titles, totals, joined files and merged dates. Half of the sheets have equal readings throughout. The test runs every printed command, and knows which flags are true of the sheet. CI runs 200 sheets, and `-sheets` runs more.

With the eleven mended, its first 800 sheets found two more faults. A printed `--header-line` made a title of the first of two joined tables. And no printed command had `--interval-end` alone for a file that needed only that.

## What failed, and wrong guesses

- **Refusing every unmarked row of numbers between readings.** A table recorded from 94bc2de8 has a subtotal without a caption. Adding the columns up tells those from readings, and also guards the last rows of a table, which the first design had taken for a footer.
- **Trusting any word as a caption.** A second tester lost readings labelled `max`, or timed `noon`. [The numbers must now bear most words out](bugs/a-word-passed-readings-off-as-totals.md). The generated test had none of those forms, and now has 57 more sheets with them.
- **Making `--interval-end` move the time of `--day-start` to the next date.** Rejected before it was built. The last release printed `--day-start 07:00` for the same files, and the 07:00 of those jobs would have moved. A question changes no job that works.
- **Requiring that no printed command loses a reading.** One whose comment is false, such as a wrong zone, can put equal readings on one instant, and nothing shows that. The test requires it only where readings differ.

## The cost

A dry run of 5 million rows with `--tz` (1,000 meters, two columns, a tenth of the cells empty), seven times in turn on a shared machine:

| | Median | Range | Median user CPU |
|---|---|---|---|
| cb4f9845 | 4.57 s | 2.85 to 5.30 s | 9.06 s |
| With the checks | 4.89 s | 3.17 to 5.67 s | 8.85 s |

The first version cost 6 to 10% more CPU, and in one series of three runs 25% more time. It had added a flag to each sample, which took that from 32 bytes to 40. Two flags now share a byte.

A file whose first dates are ambiguous is read ahead until one settles their order. Each such row used to get a question of its own, which was never shown. With only the first, 1.3 million rows that begin with twelve ambiguous days take 3.2 s, against 43.7 s before and 1.4 s with `--date-order` (one run each).

A reading whose time is empty now has no flag that skips it. Filling dates down would be a new feature, and wrong for a logger that has lost its clock.
