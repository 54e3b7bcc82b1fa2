# Deleted values stayed in the backups if others were written at their times

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** One meter's day was deleted, and written with other values before the next backup. The file with the deleted values outlasted `--keep`.

**Cause.** A file was stale only if a series lacked one of its times. This is the second guess from the samples that failed, after [counting them](new-samples-hid-a-deletion-from-the-backups.md). Samples cannot tell this from a correction.

**Fix.** The shard's log can. The lineage now has each shard's last deletion, and a manifest records those of its run's start. A patch reports the files whose values it changes. The client then asks for the lineage again, since a deletion may come during the run, and rewrites those files unless the shard has deleted nothing since the last backup began. Where that is unknown, any deletion counts: after a growth or a take-over, for a day that was behind, and with a manifest or a replica of cbf88cf3.

Rewriting for every changed value would be simpler, but each corrected reading would then cost a slice of 256 MiB. The manifest's own lineage would not do: it is of the run's end, and so covers deletions that its scans have missed.

My first version used the index that gates writes, which splits and the retention raise too. `TestASplitUploadsNothingAndAParentsFileRevivesNothing` caught that, so a store now notes deletions by themselves.

Patches that cbf88cf3 has made, as client or as query server, are not looked at again. `--rewrite DATE` clears such a day.

**Test.** `TestValuesThatWereDeletedAndWrittenOverLeaveTheBackups` in `internal/dev/e2e/backup`, with a mutant.

**Cost.** A store knows only its last deletion, of whichever series. So with daily deletions, a correction mostly rewrites its series' slice, as a deletion does. Late samples still take a patch. This was not timed.
