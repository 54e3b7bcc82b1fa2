# Export, verify and import removed `..` by text

**Class:** loss. **State:** fixed.

**Found by** a model that tested the clients independently, and by a model that followed up leads in the handling of files.

**How it showed.** In a folder that was entered by a link, `--out ../night.csv` replaced a user's file elsewhere and left the named one stale. `verify link/../night` passed another export than the damaged one. An `--out` that was a link to a missing file was deleted. A file named by a link had no manifest.

**Cause.** `filepath.Abs` and `path.Join` clean a path by text, and the error of `EvalSymlinks` was ignored.

**Fix.** Each path goes through `internal/base/ospath` once, where it enters. An output is what a shell's `>` would write, and a manifest is looked for beside a link's target first. `--plan` had the same fault, and also made no missing folder.

**Test.** `TestAPathNamesWhatItDoesToTheOS` and `TestAPlanGetsItsFolders` in `internal/transfer/export`.
