# A client's clock undid a correction and a deletion

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tried the manual's admitted limits on real processes.

**How it showed.** The second of two backups was dated a minute early. The restore exited with 0, a deleted series was back, and a corrected 2 was 1 again.

**Cause.** Backups were ordered by `began`, which each client takes from its own clock.

**Fix.** An export asks for each shard's log index before it reads, and a restore orders by those. A query server's clock orders what they do not. If one backup ended with a shorter log than the other began with, and yet has the later time, the restore asks. [The design](../a-restore-asks.md) has the options. It costs an export of raw samples to a file one more request, of a second at most. Manifests of earlier releases have only the client's clock.

**Test.** `TestAClientsClockDoesNotOrderBackups` in `internal/dev/e2e/backup`. `TestARestoreNeverGuesses` in `internal/transfer/upload`.
