# A slow job took a table's night back to an older export

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Job A had read a night, and was held up. A reading was corrected, and job B, with another `--out`, committed that. A went on, and the table had the old value again. Both exited with 0.

**Cause.** The table's order rested on all jobs reading one folder.

**Fix.** Before a job replaces a night, it asks whether the cluster still agrees with its export. That is usually one request. If not, it replaces the night only if it began no earlier, by the shards' logs and a server's clock, and the cluster does not agree with the table's either. Otherwise it exits with 1.
Comparing only when the two began looked enough, and is wrong both ways. After a reading has come and been deleted again, the export that began first is the right one.

**Test.** `TestASlowJobDoesNotTakeANightBack` in `internal/transfer/lake`.
