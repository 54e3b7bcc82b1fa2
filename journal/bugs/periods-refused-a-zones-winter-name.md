# Periods were refused beside `CET` in summer

**Class:** promise. **State:** fixed.

**Found by** a model that tested the fixes to import and the files independently.

**How it showed.** With `--period 30m --tz Europe/Oslo`, a column that says `CET` all year, `CET/CEST`, or the offset `2` stopped an import that 3d8839f had read rightly.

**Cause.** [The check of a row's zone](periods-ignored-the-zone-of-their-row.md) took only an offset like `+02:00`, or the abbreviation of that very day.

**Fix.** It takes the abbreviation of any season, and checks other cells as it does a zone's name.

**Test.** `TestPeriodsTakeAnyNameOfTheirZone` in `internal/format/mapping`.
