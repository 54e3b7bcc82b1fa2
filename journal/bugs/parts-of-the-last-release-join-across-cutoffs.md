# Parts of the last release join although their steps had different cutoffs

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested import and exports independently, as a lead.

**How it showed.** Clients of 3d8839f exported two parts of `count_over_time(m[20d])`, and the retention was shortened between them. The series counted 80 and 40 samples, and `verify` said complete. It does so too if a new client exported the first part on the same day.

**Cause.** That release records no cutoff, and no point shows which samples lie behind it.

**Fix.** `verify` exits with 3, "not proven", if a part has steps that look back and records no cutoff. That is no claim of damage, so sound archives stay usable. It replaces [the rule that guessed from the parts' times](a-part-that-met-no-cutoff-vouched-for-later-ones.md).

**Test.** `TestPartsOfTheLastReleaseWithTwoCutoffsDoNotJoin` in `internal/transfer/upload`, and `TestPartsWithStepsAndNoCutoffAreNotProven` in `internal/dev/e2e/nightly`.
