# After a take-over, `--keep` removed a day's last copy

**Class:** loss. **State:** fixed. It was never released.

**Found by** an independent tester (a model).

**How it showed.** The latest backup lost one day's list. A new site restored the rest, and took the backups over. Later `--keep` removed that day's sound files, and the earlier backup that could restore them, with exit 0.

**Cause.** We had just let a take-over pass a lost file. `--keep` still took an absent day for a deletion.

**Fix.** A restore records the days in which it met a lost object. The take-over turns those, and any that it finds damaged itself, into gaps in the catalog. `--keep` spares a gap's earlier files, and the backups that have its day in an earlier state. A gap ends when a backup has the day's old tally, when the day expires, or by `--release DATE`. If the latest manifest is lost, each day that its run wrote to is a gap.

Refusing the take-over would leave the new site without backups. Making a gap of every day that differs would count the deletions that the manual says to repeat.

**Test.** `TestKeepSparesWhatATakeOverCouldNotRestore` in `internal/dev/e2e/backup`, with three mutants.

**Cost.** While a gap lasts, each run warns, and deleted samples stay in what it spares. The catalog has two new fields, which a client of cbf88cf3 would drop.

A further tester (a model) put the lost file back after the take-over. `--keep` then removed the backups that listed it, since we had spared only those with *another* state of the day. The last one that lists it now stays too: `TestKeepSparesABackupWhoseLostFileMayComeBack`.
