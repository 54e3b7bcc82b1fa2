# A status made a correction count twice

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), who used import as a planner would.

**How it showed.** A day came as `estimated`, and again as `actual` with `--replace`. The load was 220 kW for 120. So it was with both in one file and `--duplicates last`.

**Cause.** Unknown text was checked only against the same run's input. In the joined file, nine rows in ten needed it, which spared it even that.

**Fix.** Import compares a table with the cluster, and stops if a series that differs only in such a label has its times. `--duplicates`, or the name or words of a status, end the exemption. See [A second reading is a question](../a-second-reading-is-a-question.md).

**Test.** `TestACorrectionReplacesWhatItCorrectsOrStops` in `internal/dev/e2e/planners`. The joined file is in `testdata/import/lookalikes` of `internal/cli`.

**Cost.** A read before the write, which needs every shard.
