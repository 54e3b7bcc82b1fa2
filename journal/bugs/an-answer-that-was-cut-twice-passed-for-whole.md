# A manifest that was cut twice at the same byte passed for whole

**Class:** loss. **State:** fixed.

**Found by** the simulation of exports, in one of 100,000 schedules, before any release had it.

**How it showed.** The store's answer was cut short in two reads of a manifest. An undo of the commit then put that half back.

**Cause.** Where an ETag does not prove the content, two answers that agreed were believed.

**Fix.** [The object's size must agree too](../a-manifest-is-never-deleted.md#what-we-got-wrong).

**Test.** `TestAnAnswerThatIsCutTwiceIsNotBelieved` in `internal/dev/exportsim`.
