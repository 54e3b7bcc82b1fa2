# An edit erased a write that waited in the leader

**Class:** loss. **State:** fixed, but for a write that is in the log already.

**Found by** an independent tester (a model), on real processes.

**How it showed.** Both followers paused for 0.6 s, and a write waited in the leader's queue while an edit got its ticket. The write was then confirmed and read. The edit's second request erased or replaced it.

**Cause.** A write was screened only when it was judged, against the [intents](../declaring-an-edit.md) that were open then.

**Fix.** The leader screens it again as it appends it, against the intents that were declared meanwhile. The loop must read no file, so there a series without its key counts as selected. A write or replacement that meets an intent is therefore judged again, with its keys. From its third try on, it ends or shortens the intent instead.

**Still open.** A write that the leader has appended before the ticket, and that a follower saves only afterwards, counts as earlier than the edit. It was sent before the edit, and was not yet answered. To end the intent for it would let repeats starve a deletion. A declaration could wait for the log to commit, but that was not tried. Every edit would wait for a round, and a deletion's newest sample would have to be found after its intent has opened.

**Test.** `TestAnEditSparesAWriteThatWaitedInTheLeaderWhenItBegan`. `TestAnEditSparesAWriteThatOnlyTheLeaderHadWhenItBegan` is expected to fail.
