# Frozen shards were waited for one after another

**Class:** hang. **State:** fixed.

**Found by** a model that tested the query tree independently, as a lead.

**How it showed.** In the simulation, 11 of a leaf's 12 shards were frozen. With `allow_partial` and a `shard_wait` of 15 s, the result took up to 47 s.

**Cause.** A wait was counted from when its stream had failed, so that shards which die together are waited for together. A frozen replica's stream fails only when its link is closed, much later.

**Fix.** Once a run has missed a shard, another input's wait counts from the first roll call that it left unanswered, also if it has moved to a spare that is as silent.
Each replica still gets its second to answer, and the leaf still asks for a second opinion. So each further shard costs up to 1.3 s, and the case takes 29 s.
The age of the stream's probe was tried first and gave 37 to 47 s, since it begins anew with each link. Pinging all the spares changed nothing.

**Test.** `TestFrozenShardsAreWaitedForTogether` in `internal/dev/treesim`.
