# Restarts hide a rollback from a restore

**Class:** loss. **State:** open.

**Found by** the model that [taught restores about rollbacks](rolled-back-disks-passed-for-a-deletion.md), as a limit. A model that tested that fix independently reproduced it.

**How it showed.** A backup has 720 samples. The shard's disks go back to a copy with 48. After five small writes and six restarts of the whole shard, a second backup is made. A restore of both leaves out the other 672, with exit status 0. With one restart it stops and asks.

**Cause.** The only sign of a rollback is the leap of the term that follows it. Each restart of a whole shard leaps too, and a replica remembers only its first leap and the last three.

**Fix.** None was tried. A restore could ask wherever the later backup has forgotten leaps since the earlier one, but then every deletion beside a few restarts would need a flag. It could ask only if `last_edit` also shows no deletion in between. That leaves the case with a deletion, and changes how ordinary restores read their files, which there was no time to test. A full fix keeps all leaps, outside the log's state of fixed size.

**Test.** `TestARestoreAsksAboutARollbackWhoseLeapIsForgotten` in `internal/transfer/upload`, expected to fail.
