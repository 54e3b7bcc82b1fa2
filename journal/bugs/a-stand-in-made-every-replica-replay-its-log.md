# A stand-in made every replica replay its log

**Class:** promise. **State:** fixed.

**Found by** the developers (models), in a benchmark whose disk was stalled by other work.

**How it showed.** A shard of 20 million series had 18 minutes in its memtables. One replica was fenced, the pair could not commit, and the fenced replica stood in. No write was saved for 46 s after that reseed. Nothing was lost.

**Cause.** A replica that joins a new history starts again from its disk. That closed its store, and so dropped its memtables. All three then replayed their logs at the same time.

**Fix.** After a reseed without loss, the store stays open, if the log shows all that it has applied to be committed. It is then in the state that a replay would have reached. The log is still opened anew, which reads its unsealed part.
An override still costs a replay.

**Test.** `TestAStandInCostsNoReplay` in `internal/storage/replica`. The gain was not measured on a large shard.
