# Remarks of several lines were refused as stray quotes

**Class:** promise. **State:** fixed.

**Found by** a model that tested the fixes to import independently.

**How it showed.** A sound CSV file stopped at a quoted remark with two commas and a date on its second line, and another at an address of three lines. No flag let them in. A title with three long account numbers was refused as a first table. The last release took them all.

**Cause.** [The check for stray quotes](stray-quotes-swallowed-rows.md) counted commas in the whole cell. The check of titles took any ten digits for a Unix time.

**Fix.** If stray quotes leave a row that fits the header, the cell's last line has all the cells before its column. A remark seldom does, and now passes. In a title, numbers are times only in the first column or under a word for time.

**Test.** `TestRemarksAndTitlesAreNotTakenForRows` in `internal/format/mapping`.
