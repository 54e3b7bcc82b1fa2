# A renamed label column became readings

**Class:** wrong answer. **State:** fixed before any release.

**Found by** an independent tester (a model), who set out to break [import's new questions](../a-second-reading-is-a-question.md).

**How it showed.** Under `--label-column transformer`, the files of a folder that called it `trafo` were merged into one series, and their numbers saved as readings. Spare ids, such as `004711`, became readings too.

**Cause.** A table could lack a named column if the flags left none of its own out. But the flag turns whole numbers into readings, and leaves nothing out.

**Fix.** A table that lacks a named column is also refused if one of its several columns of readings may be a label. Numbers that are spelt or named like ids, and never change within a series, raise a question.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/fragments`.
