# A column `battery` with `ok` and `low` cut a device's series up

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the operator's tools independently.

**How it showed.** Each change began another series, so a sum counted the device twice, with exit status 0. So did `low_battery`, `panel` and `cell`, and, as a search for the same mistake showed, `signal` and `has_sensor`.

**Cause.** Those words had been listed as things, so that `cell1` to `cell96` are no periods. The same list spares a label its proof.

**Fix.** They have a list of their own, which spares no proof unless the name is like `cell_id`. Nor is a column spared whose cells are all states like `true`, `on` or `low`, whatever its name.

**Test.** `TestAStateIsNoThingWhateverItsName` in `internal/transfer/upload`.
