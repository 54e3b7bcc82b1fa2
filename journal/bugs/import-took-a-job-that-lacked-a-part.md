# Import restored a split job that lacked a part, without a word

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the clients independently.

**How it showed.** Of four parts, three were exported. `verify` named the gap, but `import` saved 150 of 200 series and exited with 0.

**Cause.** Import verified each export alone. [Only `verify` joined the parts](verify-passed-a-job-with-one-part.md).

**Fix.** Import looks for gaps among the parts of each plan, and stops unless `--allow-partial` is given. A lone part gets only a note, since each machine may import its own. So do ranges that name no plan, as those of earlier releases do. The plan's `--min-series` stays with `verify`: a restore should take what there is.

**Test.** `TestASplitJobThatLacksAPartIsPartial` in `internal/transfer/upload`.
