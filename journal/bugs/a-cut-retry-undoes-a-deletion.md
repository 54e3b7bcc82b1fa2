# A root's own retry brought back deleted samples

**Class:** wrong answer. **State:** fixed.

**Found by** a model that followed up leads from reading the code.

**How it showed.** Two writes share a call: 20 new series with long labels, and 5,000 samples of known series. The link breaks with the call held up. The repeat has to add the new series' keys, so only 1,910 of the 5,000 fit. The first copy arrives, all 5,000 are read and deleted, and then the rest of the repeat lands: 3,090 samples were back, with 204.

**Cause.** A call that got no answer names the last edit that it knew, so that the leader refuses it after a later one. But the rest of a request that did not fit went back to the queue, and into a new call that knew nothing of that. It was thought never to have been sent, which is false once keys make a repeat larger than the original.

**Fix.** After an unanswered attempt the rest stays in its call. Replacements take the same path. A large replacement that is cut after such an attempt now gets 503 for its own first part, which counts as an edit, and its sender repeats it.

**Test.** `TestTheRestOfACutRetryDoesNotUndoADeletion` in `internal/write`.
