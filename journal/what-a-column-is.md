Replaced by [A column's role follows from a flag, its type or a known name](roles-follow-from-names.md) wherever import guessed from the cells.

# What a column is

Of 50 real public meter and grid files, the first import read 6 rightly, read 14 wrongly with exit 0, and refused 30. It took every column but two for a label, so following
its own advice turned 17,420 rows of seven readings into 17,037 series. Parquet and Arrow had readers of their own, which ignored the flags.

| Option | Why not, or why |
|---|---|
| Require a flag for every column | Never wrong, but nearly every file is refused at first, and one with 288 columns needs 288 flags. |
| Infer types as pandas does: numbers are readings | A meter's number becomes a reading, and an hour column a series. |
| **Guess from content, name and structure, and ask where they disagree** | More rules, but each guess is printed, and each doubt comes with the flags for every answer. |

The rule that does most is structural. A label earns its place by telling apart rows that have the same time. A column that changes within a series and tells nothing apart would
only cut the series up, so it is a reading, or import asks. Names are a second opinion, for files whose first rows show only one meter.

Only the first rows decide, since a pipe can't be read twice. Later rows are checked against that guess: if a column of numbers became a label because it was constant or empty, a later change in it is an error.

Each format's reader only yields batches of typed columns, and one mapping serves them all. Turning every cell into text would have been less code, but it makes Parquet pay for parsing. Arrow's own Parquet reader would
have left one converter in place of two, but it is a second Parquet library. Neither was built.

## What real files showed

28 public files were used to find faults, and each is now equal to a reading with pandas.

- **One silent misread:** a column for each of 288 periods became 288 series, because I had listed the counts of periods that I knew. Any count that fills a day is now recognised.
- Columns with names like `08:00-08:15` had been read as a time with a zone offset. From `15:00-15:15` on that offset is impossible, so those columns were left out.
- Times that end their interval repeat 02:00 in New York, not 01:00. No rule can tell that from a duplicate, hence `--interval-end`.
- A file with a column in UTC and one in local time would have had `--tz` applied to the UTC one. That came up in reasoning about them, not from a file.
- Utilities repeat names such as `Usage`, and leave the last empty cell out of a row.
- Polars writes Arrow files that hold no valid stream, so files are read by their footer.

Then ten files were chosen by name and opened only afterwards. Nine equal pandas: six as they came, two with the flags that their messages gave, and one with the `--tz` that its notice suggested.
The tenth has two tables with the same header and times, which nothing but their order tells apart. It is refused, and must be split by hand. Eight of the ten are from one collection of utilities' exports.

## What made-up files showed

Each of these gave wrong samples with exit 0. In each, content alone had decided.

- A column with a time of day won over one of dates, so `CORRECTED_DATE` was taken for the time. A name that speaks of the record now loses. For names in other languages, import asks if the other column tells as many rows apart and gives other days.
- An id of 18 digits, in a file with one meter, was saved as the reading 9.9e+17. A float cannot hold it, so it is a label. From 10 digits on, a number that never changes gets a question.
- An id that pandas wrote as `100234.0` became a reading. Import asks, and does not cut the `.0`, since labels are kept as they are written.
- The folder `dt=20261201` became a label, and so each day a new series. A folder that says when is now never a label.

## Two compromises

A null is an absent sample. But pandas writes NaN as null, so an export would lose its NaNs on the way through it. An export has no absent samples, so a null is NaN if
pandas wrote the file and it has the columns `labels` and `value`.

If a series has a name already, several columns of readings are told apart by the label `column`, but a single column adds no such label. Otherwise a nightly `--label __name__=kw --value-column P` would have begun a new series.
