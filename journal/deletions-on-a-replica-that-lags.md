# Deletions on a replica that lags

[Nothing waits behind a deletion](deletions-never-wait.md) put every limit before the log, at the leader. That bounds what waits *on the leader*.
A replica that catches up gets in seconds what the leader took hours to purge, and it meets the leader's sweeps before its own purges. Both were found by stopping one replica during ordinary edits.

## Memory

With nodes of 128 MiB, a replica that had missed 200 deletions of 10,000 names each was killed at its cap. It compiled them all, and again at each start, from its manifest.

| Option | Why not |
|---|---|
| Admit at the pace of the slowest replica | One that is down would stop all deletions. |
| Refill it | That copies a terabyte for a few megabytes of log, and the copy's manifest may have too many as well. |
| Keep the commands, and compile them for each reader | Each scan would hold what the store does now. |
| **Applying waits for the purges, at twice the leader's limit** | Built. No node holds more than 39 MiB in that test. |

- The factor of two spares a follower whose purges merely trail the leader's. It waits only while it is behind anyway, and its log goes on taking entries.
- The wait lies outside the lock for applying, since a purge may need a tick or a mend. If no job can run, the error names the damage or the full disk.
- A manifest may already have too many: from an earlier release, or a larger node. The store compiles those that fit, purges them, and compiles more.
  Meanwhile it applies and shows nothing. Our first version refused only scans, and would have supplied deleted samples to a peer's mend.

Three more things grew with the backlog, and were not counted:

| What | Now |
|---|---|
| The manifest's JSON, which held all commands several times over | It is written and read one deletion at a time. |
| A copy of a sweep's marks in each frozen memtable | Equal ones are shared. |
| The frozen memtable and the matchers. A deletion of one meter held 1.3 KB, and was charged 0.5. | They are charged, and a test compares the charge with the heap. |

## Rewrites

An inspection finds a deletion's series in the table, and looks for their pages by key. A series that has been dropped is not there, so after any drop every segment counted as affected.
Deleting a series with one sample rewrote 20 days of 20 on a replica that lagged.

| Option | Why not |
|---|---|
| Keep dropped series in the table until the purges end | A key that comes back hides the old row, and a peer cannot mend rows that it no longer has. |
| Record in the manifest which numbers were dropped | It changes the format, older manifests lack it, and without keys all pages must be read all the same. |
| Hold the drop back until the purges end | All later entries would wait for hours. |
| **Read the segment's pages, for a number that the table lacks** | Built. It rewrites 1 day of 20. It needs no state, and runs only if a drop came between a deletion and its inspection. |

That rule was also why a sweep waited until no deletion did. With an edit every 20 s, no series was ever dropped. A sweep now waits a minute at most.
Not waiting at all would scan the table after every deletion of a burst, and make the leader's own inspections read all pages.
