# A draft had guesses without a mark

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** `--draft` wrote `"interval_end": true` for a logger that keeps winter time all year, and `"absent": ["0 kW"]` for readings at rest. It called the mapping ready, and that mapping moved or dropped readings.

**Cause.** Only the settings in a hand-written list were marked, and those were the strings. The guesses were wrong too: `--interval-end` put 02:00 and 03:00 on one instant, where equal values passed for duplicates, and `--absent` was offered for text with a zero.

**Fix.** Marks go by the type of the file, so every setting gets one, as in `"interval_end": "? true"`. Two rows that are spelt differently may not become one instant. A fixed zone is offered for a time that the clocks skip, and `--absent` only for text without digits.

**Test.** `TestADraftMarksEverySettingThatNoFlagStates` in `internal/cli`, and `TestEqualReadingsBesideAChangeOfTheClocksAreNoDuplicates` in `internal/importer`.
