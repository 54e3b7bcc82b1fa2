# Heirs took their settings from each other

**Class:** loss. **State:** fixed.

**Found by** the model that fixed the bugs around it, by reading.

**How it showed.** Three spares with a stale retention form a new shard. They keep that retention, and expire its old days, if only a stale replica of the parent has answered them. So they do if the parent runs cbf88cf3, and has a final cutoff from a retention that has ended.

**Cause.** Their takeover stayed open, but after the cut they asked their own shard, and so confirmed each other's guess.

**Fix.** The note records that the answer must come from the parent. Until it does, the heirs [abstain](a-new-disks-vote-outvotes-the-right-retention.md), so the inherited cutoff stays where it is.

**Test.** `TestHeirsGoOnAskingTheirParentForItsRetention`, with its mutant.

**Cost.** A shard that is split off replicas of cbf88cf3 expires no further day until those are upgraded, or its own files change in `retention`.
