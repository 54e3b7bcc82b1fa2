# The last backup decides a restore

**Problem.** The manual had a weekly full backup and a daily one, and restored with `sluice import backup/*.native`. Correct one reading, delete another, and back up
that day again: the restore stopped halfway at the corrected value. With `--replace` it exited 0 with the old value, because `full` sorts after the dates.
The deleted reading came back either way. The page's test had only ever added samples between backups.

| Option | Why not |
|---|---|
| Name the files so that they sort by age, and use `--replace` | Mends values, but not deletions. It also rests on names, and needs the admin token. |
| Delete each backup's range before importing it | A restore into a live cluster would destroy newer samples, and an interrupted one would leave a hole. |
| Write deletions into backups | A store forgets a deletion once its files are rewritten, and existing backups have none. |
| Merge all backups by key | Right, but a year's archive is 400 open readers, and it needs the rule below for absences anyway. |
| **Skip what a later backup covers** | Chosen. It sends less, deletes nothing, and costs a selector match for each series and overlapping backup. |

A backup is a statement about a region: its selectors, keys and times held exactly these samples when it began. So its manifest is enough to tell which samples of an earlier backup to skip, and files are still read one at a time.

**What the manifest lacked.**

- `began` is in whole seconds, and a script makes two backups within one. `began_ms` is a new field, since `jq`'s `fromdate` refuses fractions.
- A backup of all time does not cover what had expired. Its oldest sample does not show whether the day before had expired or been deleted, so `whole_from_ms` records the last cutoff that the export met.
  For a manifest without it we take the oldest sample, plus a day for each midnight of the run, plus one. That errs towards keeping samples.

**Where the region is in doubt,** the later backup is read beside the earlier one, in one pass. It may hold samples of a day that expired while it ran, and those win.
If it lacks shards, the client cannot tell a deleted series from one in a missing shard, as it does not know the placement. So it decides only for the series that it has.

**The price.** A backup that is made after a wrong deletion now carries that deletion into a restore. So the manual's names have the time of the run, no backup replaces another,
and it says to leave the later ones out. The order rested on the clients' clocks, and the rules for doubt were guesses, until [a restore began to ask](a-restore-asks.md). And [a loss must not pass for a deletion](lost-is-not-deleted.md).
