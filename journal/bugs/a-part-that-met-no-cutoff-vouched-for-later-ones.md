# A part that met no cutoff vouched for later ones that record none

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested import and exports independently, as a lead.

**How it showed.** A new client exported one part of `count_over_time(m[20d])` while none of that had expired. The cutoff moved into the range, and a client of 3d8839f exported the other. The series counted 80 and 40 samples, and `verify` said complete.

**Cause.** [Parts without a record were refused](verify-joined-a-part-without-a-cutoff.md) only beside one that had met a cutoff.

**Fix.** At first such a part was refused if it finished on a later day, in UTC, than the last one with a record began. That missed a change of the retention within one day, so [any such part is now "not proven"](parts-of-the-last-release-join-across-cutoffs.md).

**Test.** `TestPartsOfTheLastReleaseWithTwoCutoffsDoNotJoin` in `internal/transfer/upload`.
