# A deletion that one shard refused hid that the others had carried it out

**Class:** wrong answer. **State:** fixed.

**Found by** a model that read the code of deletions independently.

**How it showed.** Of two shards, the last refuses a deletion and the first saves it, as can happen during an upgrade. The client gets a plain 400, which reads as if nothing was deleted.

**Cause.** A refusal was passed on as it was, without the list of the shards that had failed.

**Fix.** Unless every shard has failed, the 400 lists those that have, and says that the others have saved the deletion.

**Test.** `TestADeletionThatSomeShardsRefuseSaysThatOthersHaveSavedIt` in `internal/write`.
