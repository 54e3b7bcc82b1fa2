# A column of numbered zones was not compared with `--tz`

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the fixes to import independently, as a lead.

**How it showed.** Rows whose `timezone` was -5 went in with `--tz Europe/Oslo`, with exit 0. So would a table of several zones with any one.

**Cause.** Only names like `Europe/Oslo` were compared, since a number has no fixed unit or sign.

**Fix.** Import stops at a number that is no offset of the zone in any usual unit, with either sign, in summer or winter. 0 passes, as programs write it when they know none. A column of other codes needs `--drop-label` or `--label-column`.

**Test.** `TestANumberedZoneIsComparedWithTheFlag` in `internal/format/mapping`.
