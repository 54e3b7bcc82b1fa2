# The 10 in `Time UTC 10 min` was taken for an offset

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the fixes to import independently.

**How it showed.** The table needed `--tz`, and with `--tz Europe/London` its times of July were an hour early. `time_utc_5` needed the flag even if each time ended in `Z`. The last release read them all rightly.

**Cause.** A unit was seen only if it touched its number, and the name was judged before any time was read.

**Fix.** Minutes and seconds may follow a space. An unclear name stops only a row whose time has no zone.

**Test.** `TestALengthAfterUTCIsNoOffset` and `TestAZoneThatCannotBeReadNeedsTheFlag` in `internal/format/mapping`.
