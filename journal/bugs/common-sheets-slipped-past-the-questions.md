# Common sheets slipped past import's questions

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model), who set out to break [import's new questions](../a-second-reading-is-a-question.md).

**How it showed.** With two merged columns, readings lost their labels. A dead feeder's `No Data` became a label. Meters that titles named were merged, if the title was long or the table had any label. Ids like `2104-01` under `line_from` were dropped. Also, `1,125.5,` was cut in two among full rows, three rows within the repeated hour were swapped, and nobody asked about a `site` that turned to `fault` after 2 MB.

**Cause.** Each check knew only the form in which its bug had first been seen.

**Fix.** Labels with the same gaps no longer explain each other's. One word under a name like that of other readings is a dead column, whatever the word. A thing's number counts anywhere in a title, and titles are compared unless a column names the device. Short dashed cells are not plainly dates if the table spells its own otherwise. Most steps between rows give their direction. Known labels are watched to the end of the file.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/fragments`; `TestLabelsAreWatchedAfterTheFirstRows` in `internal/format/mapping`.
