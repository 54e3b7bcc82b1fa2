# A lift that could not be committed ended the leader's vouching

**Class:** hang. **State:** fixed.

**Found by** a model that followed leads in the core.

**How it showed.** C was fenced, B fell silent, and C returned at once. After C's next restart, exports failed, though A and C ran on intact disks.

**Cause.** An idle leader believes in a follower until a call to it fails. So it appended the lift, which B never took, and a log with a lift vouches no more.

**Fix.** When the fenced replica answers, the leader first greets the third, and appends the lift only once that has answered. It costs a lift one round trip. If B dies within that round trip, the wait is as before.

**Test.** The script `fencer_silent` in `internal/storage/replica/raft`.
