# One replacement let a query take either value for the rest of a shard

**Class:** wrong answer. **State:** fixed.

**Found by** the model that fixed [differing replicas](an-export-took-either-of-two-values.md), which noted it, and another that tested that fix and showed it in the tree's simulation.

**How it showed.** Edits kept all pairs of replicas apart in one early sample. Later in the same export, one replica held 999 where two held 230. All three ran, and the export had 999.

**Cause.** Once edits had explained one difference, the leaf checked no other in that shard, so that a query would end under `import --replace`.

**Fix.** Edits excuse one piece. The query still ends, since each piece takes at most three reopenings. That is also the cost, for each piece that is replaced while it is read.
An edit now counts whichever of the reopened streams has shown it, and not only the last two.

**Test.** `TestAReplacementExcusesNoLaterDifference` in `internal/dev/treesim`.
