# A large replacement failed at each change of leader, because of its own edit

**Class:** promise. **State:** fixed.

**Found by** a model that tested [the fix for a cut retry](a-cut-retry-undoes-a-deletion.md) independently. No release had it.

**How it showed.** One shard on nodes of 64 MiB, and no other client. Its leader is frozen, and 60,000 samples are replaced. That got 503, "a deletion or replacement has come since", in 5 of 5 tries. Commit 3d8839f gave 204 each time.

**Cause.** After an attempt without an answer, the rest of a span that is larger than a call stays in that call, and keeps the last edit that the attempt named. The first part to be saved is itself an edit, so the leader refused the second.

**Fix.** Once a part of a replacement is saved, its call forgets the unanswered attempts. Had one been saved, it would have been an edit, and the leader would have refused this part. And none can be saved any more, since each names an edit before this one.
Plain writes are no edits, so neither holds for them, and their rest stays as it was.

**Test.** `TestALargeReplacementGoesOnAfterAnAttemptThatWasLost` in `internal/write`.
