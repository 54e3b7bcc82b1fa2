# An export replaced one of another query

**Class:** loss. **State:** fixed.

**Found by** a model that followed the manual as an operator and a planner.

**How it showed.** Another selector and zone were exported to an existing night's prefix. The job exited with 0, and 10,000 series had become 58.

**Cause.** Only an export of another cluster needed `--overwrite`.

**Fix.** So does one that [cannot be the same job on another day](../guards-for-a-job-that-nobody-watches.md): another selector, query, step, set of shards or zone. Ranges of time move each night, and don't count. A script that changes its query from run to run now needs the flag.

**Test.** `TestAnotherQueryNeedsOverwrite` and `TestWhatMakesAnotherQuery` in `internal/transfer/export`.
