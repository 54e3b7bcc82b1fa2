# An override of damage drops sound samples

**Class:** loss. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** An override of damage can also drop sound samples: new series in the log if the keys are lost, a segment that was just mended, and late writes that fd531f7c logged.

**Cause.** The seed gives up all writes that are left in its log, keeps no bytes of a provisionally mended file, and drops writes of version 4 that it cannot compare. The last case has no test yet.

**Fix.** None has been tried for what is open.

**Test.** Expected to fail: `TestASalvageOfLostKeysKeepsTheNewSeriesOfItsLog`, `TestASalvageThatUndoesAMendKeepsTheSoundChunks`.
