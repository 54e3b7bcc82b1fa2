# Deleted samples stayed in the backups if their series had gained as many

**Class:** promise. **State:** fixed.

**Found by** the author of the backups, who listed it as a limit. An independent tester (a model) showed it.

**How it showed.** Ten samples of a series were deleted, and ten others written into that day. The file with the deleted ones outlasted `--keep 0s`.

**Cause.** A file was stale only if a series had fewer samples.

**Fix.** A patch reads the earlier chunks of the series that differ, and looks for each of their times. Calling every changed series stale would be simpler, but one late reading would then rewrite a slice of 256 MiB.

My first version reserved 9 MB more, and no patch fitted a server of 64 MiB. A small server now reads less at a time.

**Test.** `TestNoNewSamplesHideADeletion` in `internal/transfer/daytask`, with a mutant.

**Cost.** A patch for 4,000 of 100,000 series of 96 samples took 1.6 to 1.9 s, and 1.3 to 1.7 before, with one shard, MinIO on loopback and a load of 280 on 32 cores. On a server of 64 MiB it took 14 s, and 1.3 before. If the changed series lie close together, a patch reads most of the day's files.
