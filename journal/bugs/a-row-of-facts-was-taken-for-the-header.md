# A row of facts was taken for the header

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A load curve had two lines of facts, with names, a meter and two dates, above its header of two columns. Import took the first line for the header, and no printed command read the file.

**Cause.** Lines were scored by their number of names and by words for times, whatever the width of the rows below.

**Fix.** The header must have a name for each cell of the rows, and no more. If several lines do, import offers `--header-line` for each. One row of facts is a part of the title.

**Test.** `internal/cli/testdata/import/titles`.
