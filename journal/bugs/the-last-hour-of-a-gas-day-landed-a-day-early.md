# The last hour of a gas day landed a day early

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A day ran from 07:00 to 06:00, by the ends of its hours. With `--day-start 06:00 --interval-end`, each day's last reading was saved 24 hours early, with exit status 0. Three shifts at 14:00, 22:00 and 06:00 passed without any flag.

**Cause.** The time of `--day-start` always began its day, and stating it switched off the check of the order of rows. That check also passed over days of three rows.

**Fix.** The order of rows and columns is checked against the stated start too. A reading at that very time, which may end its day, gets a question, and `--day-start 06:01` answers it.

**Test.** `TestAGeneratedSheetGivesItsSamplesOrNothing` in `internal/cli`, and `TestALoneRowAtTheStartOfADayMayEndIt` and `TestThreeShiftsUnderOneDateRaiseADoubt` in `internal/importer`.
