# A lost file of the archive stopped the restore of other days

**Class:** outage. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** The archive had lost a file of one day. A restore from a second, sound backup tried that day until its retries ran out, and exited with 1 before it came to an older day that had been deleted. Repeating it did not help.

**Cause.** A leader compares written samples with the archived ones, and fails if it cannot read those. The restore went on past the backup's bad files, but took this failure for one of the whole cluster.

**Fix.** It fails only that shard's day, which the restore names at once and at its end. It exits with 1, and permits no take-over. The same goes for samples that are damaged on the disks.

My first version looked for the reason that a failed read carries, and changed nothing: a failed write had none. It now has its own, also in a header, since remote write answers in plain text. The worker, and a client that gave up, each dropped it once more.

**Test.** `TestADayThatTheArchiveHasLostStopsTheRestoreOfNoOther` in `internal/dev/e2e/bucket`, from a folder and from a bucket.

**Cost.** Each such task first uses up `--retry-for`. If the whole archive is out of reach, a restore over many archived days therefore takes long to end, with a warning for each.
