# Import's sixth repair has gaps both ways

**Class:** loss. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** In about 240 sequences of files:

- **Merged or overwritten:** files of plain `time,kw` under titles like `Mill Substation`, `Load profile for feeder X`, `11kV Feeder X` or `Scenario: X`, some even in one run. So are stacked blocks under `Meter readings for feeder 12` and `13`, with `--skip-untimed`.
- **Counted twice:** `settlement_run` R1 and then R2, or `version` v1 and then v2, beside a zone. Even under `--replace`, a changed `feeder_name`, or `kWh` and then `KWH`.
- **At the wrong time,** though the cluster has whole days: a lone `SP7` without `--period`, and `T00:00-08:00`.
- **Refused, though cbf88cf3 read them rightly:** a file for each generator of a plant, transformer of a substation, fuel, scenario or percentile; the titles `Transformer loading 132/33 kV`, `Channel: 1` and `Time zone,GMT,kW`.

**Cause.** Each rule in `titles.go`, `sametime.go` and `kin.go` still rests on lists of words. The refusals, the stacked blocks and both wrong times came with the sixth repair; cbf88cf3 misreads those too.

**Fix.** None yet. Six repairs have each moved the line between asking and reading, and each tester has found files on both sides of it.

**Test.** None yet.
