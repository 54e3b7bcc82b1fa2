# With `--period`, a row's offset or zone was ignored

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** `2027-01-13,1,+01:00` was saved at 00:00 UTC, while import said that it read the offsets. A column of `CET` or `Europe/Oslo`, and a name like `Date (CET)`, raised no question either.

**Cause.** A period is turned into an instant at once, and the checks of zones are for local times.

**Fix.** They now run for periods too. An offset must agree with `--tz`, and is not applied: a period counts from midnight, whose offset may be another.

**Test.** `TestPeriodsAreComparedWithTheZonesOfTheirRows` in `internal/format/mapping`.
