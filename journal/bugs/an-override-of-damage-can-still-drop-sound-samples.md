# An override of damage can still drop or change sound samples

**Class:** loss. **State:** open.

**Found by** the model that fixed the rest.

**How it showed.** By reading, after [the fix](an-override-of-damage-drops-sound-samples.md). With a log of fd531f7c, a value that was refused as its leader was deposed can replace a lost sample, and a sound late sample on a lost chunk's even grid is dropped. Samples whose series stays in doubt are dropped. A mend that cbf88cf3 made is undone whole.

**Cause.** Those releases did not record what the salvage would need.

**Fix.** None. That file has what was tried.

**Test.** None yet.
