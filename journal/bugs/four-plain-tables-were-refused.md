# Four plain tables were refused

**Class:** promise. **State:** fixed before any release.

**Found by** an independent tester (a model), who set out to break [import's new questions](../a-second-reading-is-a-question.md).

**How it showed.** Import stopped at a second file of `time,site,pump,kw`, and its first command overwrote the first pump. It also stopped at a title of two dates, at `state` with CA and TX, and at `hour,min` with 15.

**Cause.** The new rules went by names alone.

**Fix.** They now use places too. A label before the readings, with only places beside it, names the device. `state` there is no status. Round numbers right after `hour` are minutes. A line with a date is a title. Without `--replace`, the command that overwrites comes last, and says so.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/fragments`; `TestACorrectionReplacesWhatItCorrectsOrStops` in `internal/dev/e2e/planners`.

**Cost.** A status with an unknown name and unknown words, placed as `pump` is, looks like it. Its correction is noticed only under `--replace`.
