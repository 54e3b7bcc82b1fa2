# Whole readings became labels

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), who used import as a planner would.

**How it showed.** With two feeders, `Amps A phase` became a label. No current was saved, and a feeder's 300.5 kW summed to 601. `main meter`, and a register padded as `010400`, did the same.

**Cause.** The last word overruled the unit. The guard gave up once any time repeated, although another label explained that.

**Fix.** Such numbers are a label only if they tell apart rows that the other labels do not, or, under a one-word name, never change within those. A unit in the name always gets a question. A padded code must recur, or have over ten digits. At first it was enough that it told rows apart; a made-up table showed that any readings do so beside ids under an unknown name.

**Test.** `TestImportScripts` in `internal/cli`, with `testdata/import/lookalikes`.

**Cost.** `power meter`, and a constant `smart meter`, need `--label-column`.
