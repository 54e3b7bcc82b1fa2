# A table with semicolons was cut at its commas

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model). 94bc2de8 has it too.

**How it showed.** Import refused `13.11.2026, 10:30;41,5` under `Zeit;Leistung`, and no printed command helped.

**Cause.** Both separators gave rows with a date, and the one with more cells won.

**Fix.** In such a tie the comma loses, since only it can be a part of a time or a number.

**Test.** `TestCommasInTimesAndNumbersPartNoCells` in `internal/importer`.
