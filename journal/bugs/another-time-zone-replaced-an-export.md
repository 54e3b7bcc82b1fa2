# An export of several dates in another time zone replaced the earlier one

**Class:** promise. **State:** fixed.

**Found by** a model that tested the clients independently.

**How it showed.** The same dates with `--tz UTC` and then `--tz Europe/Oslo` went to one path. The second replaced the first without `--overwrite`.

**Cause.** The zone was guessed from the range, which worked only for a single day.

**Fix.** The manifest records the zone of a range that was given by dates. A wider guess would take a change of the clocks for another zone, so the old one stays, for manifests that name none.

**Test.** `TestSeveralDatesOfAnotherZoneNeedOverwrite` in `internal/dev/e2e/nightly`.
