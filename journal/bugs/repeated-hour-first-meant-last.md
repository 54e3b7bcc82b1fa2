# `--repeated-hour first` could put readings into the last

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tried files as people save them.

**How it showed.** A file had only one of the two hours that begin at 02:00 when Oslo's clocks go back. With `--repeated-hour first` its reading landed at 01:00 UTC, as with `last`, and not at 00:00. Commit a9136c6 did the same.

**Cause.** The search for the second hour's rows returns some even when it fails, and the case for `first` kept them.

**Fix.** That case drops them.

**Test.** `TestTheOrderOfRowsSettlesTheRepeatedHour` in `internal/transfer/upload`.
