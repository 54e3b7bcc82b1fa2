# An import that stopped left wrong samples

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), who used import as a planner would.

**How it showed.** A file that overlapped saved days was imported without `--tz`. It exited with 1, but 100 samples stayed an hour late, and stopped the right import.

**Cause.** Only the files were checked first. The cluster saves a request's other samples beside a conflict.

**Fix.** A table is compared with the cluster before any of it is sent. Exports, and tokens that may not read, still save a part, and the manual now says so. See [A second reading is a question](../a-second-reading-is-a-question.md).

**Test.** `TestACorrectionReplacesWhatItCorrectsOrStops` in `internal/dev/e2e/planners`. `TestImportReplaces` had demanded the partial save, and now demands none.

**Cost.** A read before the write, which needs every shard.
