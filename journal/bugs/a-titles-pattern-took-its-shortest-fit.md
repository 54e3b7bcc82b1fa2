# A title's pattern took its shortest fit

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Under `Meter {meter}*`, the titles `Meter 4711` and `Meter 4712` both gave `meter="4"`, with exit status 0.

**Cause.** `{NAME}` was a lazy match, and nothing looked for another.

**Fix.** The pattern is matched four times, with names and wildcards each greedy and lazy. If a label differs, import stops, and prints a command with `--label` for each value.

**Test.** `TestATitlesPatternTakesLabelsOrRefuses` in `internal/importer/mapping`, and `TestAGeneratedSheetGivesItsSamplesOrNothing` in `internal/cli`.

**Cost.** `Substation {substation}, *` no longer fits `Substation North, January 13, 2027`. That needs `Substation {substation}, *, *`.
