# An override's loss went unsaid on some routes

**Class:** wrong answer. **State:** fixed.

**Found by** a model that read the manual for unsafe defaults.

**How it showed.** After an override, an export of earlier times printed a warning and exited with 0, which the manual defines as holding every saved write. A nightly job never noticed. Listings and remote read said nothing.

**Fix.** Such an export exits with 3, listings have the warning, and remote read has it as a header.

| Option | Why not |
|---|---|
| Fail the export unless it has `--allow-partial` | No later export could do better, and the backup after a loss is the one most needed. The flag would also allow missing shards. |
| Fail remote read, whose protocol has no warnings | Prometheus would drop all of the answer, for all earlier times, until somebody acknowledged the loss. |

**Test.** `TestEveryRouteSaysThatItReadsTimeBeforeALoss` in `internal/dev/e2e/replicas`.
