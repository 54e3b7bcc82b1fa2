# Things that report on change needed a flag

**Class:** promise. **State:** fixed.

**Found by** a model that tested the fixes to import independently.

**How it showed.** `time,deviceName,value`, with three devices at irregular moments, stopped and asked for `--label-column`. So did `serialNumber`, `room`, `mac` and `symbol`. The last release took them rightly.

**Cause.** Such rows cannot [bear a label out](../checking-a-guessed-label.md), so only its name does. Names in camel case were not split, and the list was short.

**Fix.** Names are split, and the list is longer. Words like `symbol` count only as a whole name, since a `weather_symbol` names no series. [Other names still need the flag](sound-tables-that-look-like-faulty-ones.md).

**Test.** `TestThingsThatReportOnChangeNeedNoFlag` in `internal/transfer/upload`.
