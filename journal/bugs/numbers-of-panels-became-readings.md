# The numbers of panels that report in turn became readings

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested import and exports independently, as a lead.

**How it showed.** `time,panel,kw`, with panels 1 and 2 that never report at one time, gave a series `panel` and one `kw` that mixed both, with exit status 0. So did `battery`, `inverter` and `room`.

**Cause.** Whole numbers are ids if they tell apart rows of one time, or have a name like `meter`. These names may as well stand for a charge, a power or a temperature.

**Fix.** Import stops if, under such a name, the numbers come round at even intervals, or if `panel`, `module` or `rack` has just 1 to N. Stopping for the name alone would refuse every `battery` that is a charge. All 884 generated tables with readings under these names import as before. [Other numbers of devices](numbers-of-devices-that-nothing-shows.md) are still misread.

**Test.** `TestDevicesThatTakeTurnsAreNoReadings` and `TestReadingsUnderTheNameOfADeviceNeedNoFlag` in `internal/format/mapping`.
