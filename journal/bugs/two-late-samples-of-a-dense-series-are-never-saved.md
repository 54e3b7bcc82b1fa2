# Two late samples of a dense series are never saved

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A day of a series with 50 samples a second is archived. One request brings samples of 03:00 and 21:00. Each try fetches gigabytes, and gets 503 after 25 s.

**Cause.** `askArchive` (`store/compare_files.go`) asks for every chunk between the two. The batch is full at 8 MiB, so the item is deferred whole, and the next call fetches the same 8 MiB.

**Fix.** The comparison itself now passes over each chunk that it lacks, so the batch notes just those in which samples lie, and `askArchive` is gone.

That alone would have left the same hang for a write with a sample in each of many chunks, and on a small node a few dozen are enough. So the leader keeps what each fetched chunk has at the times of the first waiting item, and fetches in rounds until that item is settled (`store/compare_archive.go`). Objects never change, so an extract stays true when the store's view does not. It is used only for the very times that it was made for.

**Test.** `TestLateSamplesFetchOnlyTheirChunks` and `TestAnItemMayLieInMoreChunksThanABatchHolds` in `internal/storage/store`.
