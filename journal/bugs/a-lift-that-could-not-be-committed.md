# A lift that could not be committed ended the leader's vouching

**Class:** hang. **State:** open. It is narrowed to one round trip.

**Found by** a model that followed leads in the core.

**How it showed.** C was fenced, B fell silent, and C returned at once. After C's next restart, exports failed, though A and C ran on intact disks.

**Cause.** An idle leader believes in a follower until a call to it fails. So it appended the lift, which B never took, and a log with a lift vouches no more.

**Fix.** When the fenced replica answers, the leader first greets the third, and appends the lift only once that has answered. It costs a lift one round trip. If B dies within that round trip, the wait is as before.
On a machine with a load of 200, the first case still failed in 3 of 20 runs, probably because the signal that paused B took effect late. With 0.7 s between that and C's return, it passed 24 of 24.

**Test.** The script `fencer_silent` in `internal/storage/replica/raft`. `TestAFencedReplicaRestartsAfterTheThirdHasDiedInTheLift` in `internal/storage/replica` is expected to fail.
