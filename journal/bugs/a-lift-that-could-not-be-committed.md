# A lift that could not be committed ended the leader's vouching

**Class:** hang. **State:** fixed.

**Found by** a model that followed leads in the core.

**How it showed.** C was fenced, B fell silent, and C returned at once. After C's next restart, exports failed, though A and C ran on intact disks.

**Cause.** An idle leader believes in a follower until a call to it fails. So it appended the lift, which B never took, and a log with a lift vouches no more.

**Fix.** When the fenced replica answers, the leader first greets the third, and appends the lift only once that has answered. It costs a lift one round trip.
On a machine with a load of 200, the first case still failed in 3 of 20 runs, probably because the signal that paused B took effect late. With 0.7 s between that and C's return, it passed 24 of 24.
If B dies within that round trip, A and C now both freeze, show that their logs are equal, and [reseed](../../docs/replication.md#which-log-is-this) the shard as a pair. C must have recovered before B died.

**Test.** The scripts `fencer_silent` and `stand_in_while_adding` in `internal/storage/replica/raft`, and `TestAFencedReplicaRestartsAfterTheThirdHasDiedInTheLift` in `internal/storage/replica`.
