# `--keep` trusted a replica whose disk hung

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** While one disk hung, a restore attached yesterday, the other two replicas fetched it, and `--keep` removed its files. The third replica then applied the attachment, and could never fetch the day.

**Cause.** Each replica judged by itself whether it was current. That judgment is made by the goroutine that was stuck in the sync.

**Fix.** The server first asks a shard's replicas how far they have applied the log. Each then says what it reads only once it has got as far as any.

**Cost.** A second call to each replica. Beside a hung or full disk `--keep` removes no day files, and exits with 1.

**Test.** `TestNothingIsReleasedWhileAReplicaHasYetToApplyAnAttachment` in `internal/storage/replica`.
