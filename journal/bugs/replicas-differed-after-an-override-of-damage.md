# The replicas differed after an override of damage

**Class:** loss. **State:** fixed.

**Found by** a model that tested the store independently, with random damage to replicas whose files differed.

**How it showed.** After one override all three were ready, but exports with each stopped in turn had 8,242, 7,729 and 8,222 samples. Writes to a gap were refused, and replacing a disk lost samples that exports had shown.

**Cause.** A store kept each sound chunk of its own, but supplied nothing of a series where any of its files had lost a page. So it kept samples that its peers dropped.
[The earlier fix](an-override-dropped-what-a-peer-could-read.md) also took only one peer's piece at a time, although the other might have late samples within it.

**Fix.** Each store supplies all that it knows to be current, beside any damage, and the mend [unites what the three supply](../giving-up-damaged-samples.md), sample by sample. If one of them fails to answer, nothing is dropped.

**Test.** `TestModelOfALoss` and `TestASalvageGoesOnAfterALostPartOfALongSeries` in `internal/storage/store`.
