# One day's export replaces a backup of all time

**Class:** loss. **State:** fixed.

**Found by** a model that used the product as an operator would.

**How it showed.** An export with `--day` went to the path of an `--all-time` backup. 387 samples became 192, and the exit status was 0.

**Cause.** Any range of time could replace any other, so that tonight's day may replace last night's.

**Fix.** A range that is under three quarters as long needs `--overwrite`. Days of 23 and 25 hours, and months, differ by less.

**Test.** `TestAClearlyShorterRangeNeedsOverwrite` in `internal/transfer/export`.
