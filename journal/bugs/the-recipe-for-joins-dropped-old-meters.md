# The recipe for joins dropped meters that had never moved

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), who followed the manual on real processes.

**How it showed.** A transformer's load read 10 kW for a true 30, since two of its meters had been installed two years before. The tester also found that two pages put different outputs at `lake/power`, after which `sluice verify` failed a sound table.

**Cause.** The recipe looked for each meter's row in the last 400 days only, and a rewrite of the page had dropped the sentence that said so.

**Fix.** It looks back 50 years, which costs nothing, since a row has one sample. The page says that rows expire with a retention. The nightly job's second output has a path of its own.

**Test.** `TestTheRecipeForJoinsKeepsAMeterThatHasNeverMoved` in `internal/dev/e2e/planners`.
