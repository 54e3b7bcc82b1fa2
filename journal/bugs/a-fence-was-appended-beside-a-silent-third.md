# A leader appended a fence that its other follower could no longer commit

**Class:** hang. **State:** fixed.

**Found by** an end-to-end test on a busy machine, once readers had begun to ask who votes.

**How it showed.** B was cut off from its peers, and C froze within 2 s. The idle leader A then fenced B. Exports failed with `storage-0-a does not count the vote of storage-0-b`, though both answered.

**Cause.** A fence takes a replica out as soon as it is appended, and only the third can commit it. The leader took the third for present because no call to it had failed, but it had made none.

**Fix.** The third must answer a call that began after the fence fell due. That leaves one round trip in which it can fail, in place of 2 s or more.

**Test.** `TestNoPeerIsFencedOnceTheThirdHasFallenSilent` in `internal/storage/replica`.
