# A new replica can misjudge its shard's retention

**Class:** hang. **State:** closed as a stated limit, with an alert.

**Found by** the model that fixed the rest.

**How it showed.** By reading, after [the fix](stale-settings-can-still-reach-a-shard.md). A replica on a new disk takes the longer retention of its two peers if the outvoted one cannot tell that it is outvoted: it has not caught up, the cutoff is final just then, or a leader of cbf88cf3 has taken the cutoff back. That loses nothing, but days stop expiring until `data_dir/settings` is deleted.

**Cause.** Only a cutoff that is not yet final shows what two replicas agree on.

**Fix.** None, but `SluiceRetentionDiffers` now reports it, and its runbook ends it. Two peers that differ look the same whichever is stale, and the longer retention is the safe choice. The log would have to record the retention itself. The case that lost samples [is fixed](heirs-took-their-settings-from-each-other.md).

**Test.** `TestANewDiskKeepsTheLongerRetentionOfTwoPeersUnlessThatIsOutvoted` has the choice, and `TestTheStatusAndAMetricNameAReplicaThatKeepsALongerRetention` what an operator sees.
