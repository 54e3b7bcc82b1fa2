# A meter's date of installation was taken for the time of its reading

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the fixes to import independently.

**How it showed.** `meter,install_date,last_updated,kwh`, with a row for each of 50 meters, put every reading on the day of installation, 500 days early, with exit 0. The last release took `last_updated`. Beside a column `time`, a `boot_time` or `install_time` in Unix seconds had become a label, a series or a question.

**Cause.** An unreleased fix made times like `last_updated` come last, so any other date won. Another took numbers far from their row's time for counters, and so these too.

**Fix.** A name like `install_date` comes last as well, if it gives other days than another column, and is no counter. Under an unknown name, a date that is one for each meter and far from the record's time raises a question. The first version went by the name alone, and an existing test showed that it then no longer asked where both columns give one day.

**Test.** `TestADateOfTheMeterIsNotTheTimeOfItsReading` in `internal/format/mapping`.
