# `--agg sum` ended with a short step, unmarked

**Class:** wrong answer. **State:** fixed.

**Found by** a model that followed the manual on a real cluster.

**How it showed.** `end` is inclusive, so a range from midnight to midnight has a last step of 1 ms. Its sum was 10.5, beside 1,008 for a whole day, and the trailer said `complete`.

**Fix.** `sum` and `count` refuse a range that is not whole steps, by the calendar if they follow one, and name the ends that fit. The command and the server share the check.

| Case | Choice |
|---|---|
| Drop the short step, or read beyond `end` | No: either changes the range in silence. |
| `min`, `max`, `avg`, `last` | They pass. They do not grow with the step, so a short one is no false drop. |
| An end at 23:59:59 | It passes with steps of a minute or more. At first it was refused too, which stopped scripts that write times in seconds, and saved none from a false drop. |
| All time | It passes, since no sample lies beyond it. |
| `--day today` | It passes. The range is whole steps, and the running one lacks only samples that do not exist yet, as any step may lack late ones. |
| Steps of 6 h on a day of 25 | Refused, though the same job passes on other days. Its fifth point would hold one hour. |

**Test.** `TestASumOrACountNeedsWholeSteps` in `internal/dev/e2e/queries`.
