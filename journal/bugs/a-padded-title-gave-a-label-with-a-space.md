# A padded title gave a label with a space

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Under `Meter,13,,`, as a spreadsheet saves it, import's printed command saved `meter="13 "`. A correction with `--label meter=13` then made a second series: 221 kW for 120.5.

**Cause.** Our fix for names of several words joined the empty cells too.

**Fix.** The name is trimmed.

**Test.** The feed `titledThings` in `internal/dev/e2e/planners` has a padded title.
