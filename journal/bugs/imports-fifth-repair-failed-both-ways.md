# Import's fifth repair failed both ways

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), in the change that lets [saved samples choose between readings](../saved-samples-choose-between-readings.md). No release had that change.

**How it showed.** Some files that had raised a question were misread with exit status 0, and 17 plain jobs stopped.

**Cause.** Each new rule reached further than the case that it was written for.

**Fix.** Each is narrowed or undone.

| What happened | Why | Now |
|---|---|---|
| `Feeder 12 Phase B` merged with phase A, and the printed `--label feeder=12` overwrote it | A name ended at its first number. | Short titles are compared whole again, but for their periods. Long ones keep a phase, a unit and groups of digits. The label has all that. |
| `Feeder 2` overwrote `Feeder 1` beside a `substation` | Any device's label stood for the title's thing. | One substation or feeder does not stand for its equipment. |
| A correction counted twice if it lacked `scenario`, or had another `forecast`, `supplier` or `state` ACT | Known names were never a status. | Beside a device they may be one. A scenario stands apart only if the input has it. |
| `H17` landed at midnight if the day had other labels, came in the same run, or could not be read | Only the cluster could raise the question. | The file raises it again, except for `H0` to `H2` and `24h`. For those, the saved day may have more labels or another status. |
| `co2`, `L1` and `m3` stopped, or needed the archive | Any name with a digit might be an hour. | One digit needs a word for a period or a unit. |
| A token that may not read could not replace `time,zone,mw` | It asked about every other reading. | Only about those that could overwrite the wrong samples. |
| Whole floats under `forecast` or `scheduled` stopped | They were taken for devices. | Only a few numbers under a name like `pump` are. |
| A report's title stopped its second file | Any capital made a name. | Not if the columns say whose the readings are. Weekdays and short dates are periods. |
| Files from Chicago every six hours stopped | The job's own samples fitted ranges. | Without `--replace`, an input that continues their step is no range. A zone's offset counts on both sides of a change. |
| The season `2026-2027` stopped | It was 20:26 to 20:27. | A range lasts a multiple of five minutes. |
| `Time zone,CET,Unit,kW` and `Time series,Harbour,Mill` were dropped | They counted as titles. | They ask again. |

Some pairs have one shape and opposite needs. These choices stand:

| One file | Its twin | Chosen |
|---|---|---|
| daily hydrogen, `H2` | one hour, in the same run as its day | read as a series |
| `T00:00-04:00` in New York | a source's first block | read with an offset |
| a steady `scheduled` of `500.0` | the device `7.0` under `Strang` | read as readings |
| `time,state,mw` with `Texas` | with `Charging` | read as a place |
| `Gas` before the readings | `Est` | read as a name |
| `Line Losses` over `Harbour,Mill` | `Standort Nord` over two unknown quantities | read as a topic |
| `Line Losses` or `Transformer Loading Report` over `kw` | `Substation North`, `Substation North Report` | a question, since nothing else says whose it is |
| a file for each `direction` of a meter | a meter's corrected `supplier` | a question |

The side that loses is a known issue: of [parts](a-part-of-a-table-is-read-unlike-the-whole.md), [roles](some-columns-get-a-wrong-role-unasked.md), [titles](meters-in-titles-merge-across-runs.md) and [needless questions](import-stops-at-some-sound-tables.md). Three of those had been called fixed.

**Wrong guesses.** At first no label with a single value stood for a title's thing. That stopped `Plant 3` over one `inverter`, and `Customer: Acme` over one `feeder`, which both earlier programs read. Keeping every "zone" in a name told `time zone CET` from `CEST`. Running 38 small feeds through all three programs showed both.

**Test.** In `internal/transfer/upload`: `TestIDsInLongTitlesKeepFilesApart`, `TestSoundTablesNeedNoFlag`, `TestAnUpperLineThatMayMatterIsNoTitle` and `TestATokenThatMayNotReadReplacesPlainTables`. In `internal/dev/e2e/planners`: `TestACorrectionReplacesWhatItCorrectsOrStops`, `TestASubstationsLabelHidesNoTitledFeeder`, `TestAJobsOwnSamplesRaiseNoQuestion` and `TestACorrectedHourFindsItsDayUnderOtherLabels`.

**Cost.** The questions above, and a daily series named like `H17` needs `--value-column`. Speed was not measured; fewer tables send the extra query.
