Replaced by [A column's role follows from a flag, its type or a known name](roles-follow-from-names.md) wherever import guessed from the cells.

# Checking a guessed label

**Problem.** Import takes text for a label. If that text is a status, each change begins a new series, and a sum counts the meter twice. [The rule against that](what-a-column-is.md) looked only at the first 2 MB of each file.
But first rows with one value prove nothing: a status may change later, and so does the meter in a file that is sorted by meter. Only all rows show which of the two tells apart rows of one time.

| Option | Why not, or why |
|---|---|
| Refuse any later change | Stops every large file that is sorted by meter. Not built. |
| Keep each series' times in memory, or a sample of them | Memory grows with the file, and a sample misses the one hour that was estimated. Not built. |
| Go by lists of names alone | They are in one language. They remain for meters that never report at one time, which structure cannot show. |
| **Sort the spool again without the label** | Chosen. The parts of a series then lie together in the order of time, in bounded memory. |

A label passes if a twentieth of its samples share their time with another part's, or if at least 20 do, and half of those outside the largest part. A repeated hour or a few corrections reach neither.
It also passes if its parts take turns and are evenly spaced, and the whole is not, as with meters that report at their own moments. The first version lacked that rule, and stopped five of six made-up tables of that kind, which had gone in rightly.
A label that fails must not change within a series.

Most imports pay little. A label that has a known name, or that the first rows bear out, is not checked. For the others only the keys are sorted first, and the samples only if some series has two parts.
These are dry runs of five million rows of CSV, sorted by meter, with six cores of a busy machine. Each is the median of three.

| Table | Before | After |
|---|---|---|
| 10,000 meters in a column `meter` | 1.4 s | 1.6 s |
| The same under an unknown name, with a status that never changes | 1.6 s | 2.1 s |
| 50 meters like that, so that the first rows show only one | 1.5 s | 5.2 s |

**Two labels can hide each other.** A status and its code each change nothing when the other stays. So a needless label is left out before the next is judged, and the one that makes most series goes first.

A table with a column `__name__` is exempt. It spells out series as Prometheus has them, where a label such as `firmware` is meant to change. An existing test of joins showed that.

Tests that shuffle a table, cut it into files and push its rows past the first 2 MB showed two mistakes in the first version.

- It ordered the labels by their values in the first rows. A remark that differs in every row was then kept, and the meter's name found needless.
- It trusted a label that any one file bore out. In a small file, a status can tell the meters apart by chance.

**What it cannot do.** Where meters never share a time, keep no rhythm of their own, and have a column whose name is unknown, they look like a status, and import asks. A whole number that belongs to one meter may be its id or its rating, and only the printed roles show which was taken.

Of 119 public CSV and Parquet files (NAB, pvanalytics, ETT, skforecast's data sets, and utilities' exports from Australia and Ireland), 101 went in before this change and the fixes beside it. Dry runs gave each the same roles, counts, range of times and first samples afterwards, with no new flag.
