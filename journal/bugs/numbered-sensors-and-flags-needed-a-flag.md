# Numbered sensors, and a flag beside each hour, were taken for periods

**Class:** promise. **State:** fixed.

**Found by** a model that tested the fixes to import independently.

**How it showed.** A row for each day with `temp1` to `temp24` asked for `--period`. `H01,V01` to `H24,V24`, where `V` says whether the hour is valid, was refused as two sets of times. The last release read both rightly.

**Cause.** Any unit or quantity before a number made it a period, and `V` was taken for volts although its columns held text.

**Fix.** Columns that all hold text are no times of day. Temperatures, volts, amps and hertz are not added up over periods, so their numbers are those of sensors unless `--period` is given. `kWh_1` to `kWh_24` may be either, and still asks.

**Test.** `TestNumberedSensorsAndFlagsAreNoPeriods` in `internal/format/mapping`.
