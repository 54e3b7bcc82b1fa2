# `--label-column` was overruled by the column `labels`

**Class:** wrong answer. **State:** fixed.

**Found by** a model that followed up leads in the code for files.

**How it showed.** In an exported table, `feeder` was corrected from f1 to f7 and named with `--label-column`. All 30 samples were saved under f1.

**Cause.** The JSON always won, since an export's other columns are copies of it, and CSV trims them.

**Fix.** A named column wins, unless its cell is empty or only trimmed. A folder like `feeder=f7` was overruled by the same line. No flag has chosen it, so import asks.

**Test.** `TestANamedColumnOverrulesTheJSON` in `internal/format/mapping`, and `TestAFolderThatContradictsTheJSONRaisesADoubt` in `internal/transfer/upload`.
