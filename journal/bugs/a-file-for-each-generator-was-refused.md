# A file for each generator was refused

**Class:** outage. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** `time,plant_id,generator_id,mw` for GT1 and then GT2 stopped, like a file for each fuel, scenario or percentile. So did the second day under `Transformer loading 132/33 kV` or `Channel: 1`, and any under `Time zone,GMT,kW`. cbf88cf3 read them all.

**Cause.** To catch a `supplier` that changes beside a meter, any kind of thing was taken for a status beside any device, even a country. A voltage passed for a name.

**Fix.** Before the readings, a kind of thing is part of the key, unless a meter stands beside it. A rating in kV is no name. A titled channel asks only before it overwrites, since channels come for the same times. Taking every time zone for a title failed a test: `CET` would be dropped in silence.

**Test.** `TestACorrectionReplacesWhatItCorrectsOrStops` and `TestSoundFeedsNeedNoFlag` in `internal/dev/e2e/planners`.

**Cost.** Without `--replace`, `time,feeder,supplier,kw` with another supplier makes a second series, as in cbf88cf3.
