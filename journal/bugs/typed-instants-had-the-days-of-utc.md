# The days of typed instants were those of UTC

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** A Parquet file with times in Europe/Oslo had gas days under one date. With `--tz`, import no longer stopped, and saved each day's last rows a day early. With `--day-start 06:00` it moved the wrong rows.

**Cause.** The check and the flag had come to go by the time as it is written, and a typed instant has no offset.

**Fix.** For typed instants they go by `--tz`. Without it, `--day-start` is refused.

**Test.** `TestTheDaysOfTypedInstantsAreThoseOfTheZone` in `internal/transfer/upload`.
