# A stopping leader waited for an older release to agree to a fence

**Class:** hang. **State:** fixed.

**Found by** a model that tested the replicas' fixes independently.

**How it showed.** In the middle of an upgrade, the leader ran the new release and a follower ran 3d8839f. The third replica was frozen, and the leader got SIGTERM. It stopped without a fence, and after its start waited for the frozen one. With the old release on all three, it was ready in 0.1 s.

**Cause.** Since [a fence before a stop needs both replicas](a-stopping-replica-had-a-sound-one-fenced.md), the leader waited for a word that older releases never say. The simulation's older replicas run today's code for leadership, so they said it.

**Fix.** Beside an older release, a leader that stops fences on its own word, as it used to. So until the upgrade ends, it may fence a sound peer from which it alone is cut off; writes then wait until it is back. The other pairings were sound: an older leader obeys the one that leaves, and a newer one calls the roll itself.

**Test.** The case with `older=true` in `internal/storage/replica/leadership/testdata/leave`.
