# A part's claim on its list of series has gaps

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model), who tried [the claim](parts-overwrote-each-others-list-of-series.md).

**How it showed.**

- A part that is given the `--series-out` of the whole job, or one that cbf88cf3 made for another part, replaces that list with its own, and exits with 0. cbf88cf3 does so too.
- `polars.read_parquet` fails on a part's folder, because of `.part.json`. cbf88cf3 has no such file.
- After a day is planned again with more parts, a part is refused its own folder until it gets `--overwrite`. The claim of a run that failed does the same. cbf88cf3 refuses neither.

**Cause.** A folder with a list and no claim counts as free. The claim names no plan, and is never withdrawn. Polars passes over empty files, and not over hidden ones, as we had assumed.

**What was considered.** No fix was tried in code. Refusing a list without a claim would stop every part's nightly job after an upgrade. An empty file could carry the claim in its name, but a part's borders can take 30 KiB.
Undoing the claim would bring back wrong lists with exit 0, which is worse than two errors. A digest of the plan and the part's number would fit a name, and would end the last two.

**Test.** `TestAPartLeavesTheListOfTheWholeJob`, which is expected to fail.
