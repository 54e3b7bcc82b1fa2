# A first table was dropped as a title

**Class:** loss. **State:** fixed.

**Found by** a model that tested imports and exports independently.

**How it showed.** A logger's file had a day under `time,kw`, and then two under `time,kw,kvar`. The first day's 24 readings were neither saved nor counted.

**Cause.** The header was the line above the most frequent width of rows, and nothing looked at what preceded it.

**Fix.** The file is refused if rows with a time and a number precede the header: three alike, or two with times of day under a header of their own, or one under names that the later header has too. Refusing any one such line would have stopped utilities' titles, which give an account's number and its dates.
A title that lists three meters with their dates looks the same as a table, and must now be cut off.

**Test.** `TestNoRowIsTakenForSomethingElse` in `internal/format/mapping`.
