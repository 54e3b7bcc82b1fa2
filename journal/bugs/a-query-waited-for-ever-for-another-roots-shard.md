# A query never ended if only another root reached one of its shards

**Class:** hang. **State:** fixed.

**Found by** a model that tested the fix for [a leaf without storage](a-leaf-without-storage-names-a-sound-shard.md) independently. No release had it.

**How it showed.** Two roots, two leaves, two shards. All servers but root-0 are cut off from shard 0. An export through root-1 with `shard_wait=2s` had no answer after 60 s, with or without `allow_partial`.
Commit 3d8839f names the shard after 2 s. In the simulation the query still ran after 10 minutes.

**Cause.** There were two.
1. Each server asked root-0, heard that it reaches the shard, and failed as unavailable so that a spare would take over. But a query cannot move to another root.
2. Those failures should have ended the query. Each came only after `shard_wait`, though, and by then the parent had found the server stuck and opened a spare. That spare became the primary, new rounds of races forgot who had failed, and the parent gives up only when no stream is open.

**Fix.** A root, and a server whose parent is one, asks no other root. Once the patience is over, a subtree whose primary fails goes only to servers that have not failed in this wait, so it ends whatever makes them fail.
With just those two, a tree with mids ended with `unavailable`: the root's own verdict had come as a spare's, and a later turn had overwritten it with "no answer". It is kept now, and preferred.

That left trees with mids, where a leaf does not know its query's root. In the simulation, with 4 leaves, 2 mids and a wait of 15 s, the answer came after 61 s with `allow_partial` and 136 s without.
Asking no root would name a sound shard whenever only the roots reach it. So the question now names its query and goes to every root, and a root that does not run that query says that it reaches nothing.
That replaces the rule about other roots, and the answer comes within 5 s of the wait in any tree.

**Test.** `TestAShardThatOnlyAnotherRootReachesIsMissing` in `internal/dev/treesim`, and the script `unavailable` in `internal/query/hedge/testdata`.
