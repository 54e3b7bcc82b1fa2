# A part's claim on its list of series has gaps

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), who tried [the claim](parts-overwrote-each-others-list-of-series.md).

**How it showed.**

- A part that is given the `--series-out` of the whole job, or one that cbf88cf3 made for another part, replaces that list with its own, and exits with 0. cbf88cf3 does so too.
- `polars.read_parquet` fails on a part's folder, because of `.part.json`. cbf88cf3 has no such file.
- After a day is planned again with more parts, a part is refused its own folder until it gets `--overwrite`. The claim of a run that failed does the same. cbf88cf3 refuses neither.

**Cause.** A folder with a list and no claim counts as free. The claim names no plan, and is never withdrawn. Polars passes over empty files, and not over hidden ones, as we had assumed.

**Fix.** The claim is gone. With `--part`, `--series-out` must contain `{part}`, so no two parts can name one folder, and none can name that of the whole job. Any other range of keys is refused a list. Both are mistakes of usage, which are found before any request.
A job removes `.part.json` where it finds one. `--out` takes `{part}` too.

Three repairs of the claim were considered, and each would have been its third. Refusing a list without a claim would stop every part's job after an upgrade. An empty file could carry the claim in its name, but a part's borders can take 30 KiB. A digest of the plan would fit a name, but would still leave the whole job's list open.

**Cost.** A job that gave each part its own path must write that path with `{part}`. Each list costs one request to look for the old file, where a part's claim took two.

**Test.** `TestAPartLeavesTheListOfTheWholeJob` and `TestThePartsOfAJobShareNoListOfSeries` in `internal/dev/e2e/nightly`.
