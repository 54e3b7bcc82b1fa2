# A new disk's vote outvotes the right retention

**Class:** loss. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** A shard has no retention, and C runs with a stale file that says `2d`. B gets an empty disk with the same file. 100 of 200 samples stay hidden, and would be deleted after a day. cbf88cf3 does the same.

**Cause.** The leader counts B's vote before B has asked its peers for their settings. A then says that it is outvoted, and B ignores its answer.

**Fix.** None was tried. The tester proposes that a node votes for no cutoff until it has taken its shard's settings over.

**Test.** None yet.
