# The onset of an overload moved a leader

**Class:** promise, flaky test. **State:** fixed.

**Found by** a model that ran `TestOverloadAloneMovesNoLeader` with other seeds.

**How it showed.** In the shard's simulation, all three disks began at one instant to take 105 to 600 ms for a sync. In 5 of 600 seeds the leader handed over "since it is much slower than a follower at syncing its disk",
each time within 3 s of the onset, and never later. Any change to a message reshuffles the seeds, so the test's own five could have failed at any commit.

**Cause.** A leader's sync counts as slow if it takes twice the follower's recent worst. Once an overload has lasted, that worst is as bad as the leader's. At its onset the follower has one or two slow syncs to show,
and they may be lucky ones. Two unlucky syncs of the leader's then made up the second that moves the lead. That second was meant for a healthy follower, beside which it takes a dozen slow syncs, or two that are a hundred times too slow.

**Fix.** The time lost must exceed the second by ten times the follower's worst recent sync. A hand-over costs several of those anyway, and meanwhile the follower's figures catch up.
None of 4,000 seeds now moves a leader in the first 15 s. Beside a healthy follower the lead moves as before: no time in the leadership's scripts has changed. After one stall of 200 ms on the follower, a slow leader must lose up to 3 s in place of one.

**Test.** The last script in `internal/storage/replica/leadership/testdata/overload`, which fails every time without the fix.
