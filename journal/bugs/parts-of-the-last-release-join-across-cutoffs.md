# Parts of the last release join although their steps had different cutoffs

**Class:** wrong answer. **State:** open.

**Found by** a model that tested import and exports independently, as a lead.

**How it showed.** Clients of 3d8839f exported two parts of `count_over_time(m[20d])`, and the retention was shortened between them. The series counted 80 and 40 samples, and `verify` said complete. It does so too if a new client exported the first part on the same day.

**Cause.** That release records no cutoff, and no point shows which samples lie behind it.

**Fix.** None, but for [jobs of mixed releases that span a midnight](a-part-that-met-no-cutoff-vouched-for-later-ones.md). The same rule for jobs that the last release made alone would refuse sound archives, also of clusters without retention, which may be too old to be exported again.

**Test.** `TestPartsOfTheLastReleaseWithTwoCutoffsDoNotJoin` in `internal/transfer/upload`, which is expected to fail.
