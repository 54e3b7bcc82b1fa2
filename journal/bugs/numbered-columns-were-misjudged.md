# Depths were taken for times of day, and some hours were not

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the fixes to import independently.

**How it showed.** Daily columns `100m` to `2400m` became the hours of one series; the last release kept them apart. `string1` to `string48` now needed a flag. Under `Hour 1` to `Hour 24` with `Hour 3A` and `Hour 3B`, as power exchanges write the hour that may repeat, each day lost its third hour. `Hour Ending 1` to `24` made 24 series.

**Cause.** Numbers spread evenly up to 2400 were times whatever stood beside them. A name with a letter added belonged to no set of hours, and was left out with a note.

**Fix.** Such numbers are times only with a leading zero or a word for time. Readings in a lettered hour stop the import. More words name hours and things.

**Test.** `TestNumberedColumnsThatAreNoTimesStaySeries`, `TestAnHourWithALetterIsNotLeftOut` and `TestHoursUnderOtherNamesAreOneSeries` in `internal/format/mapping`.
