# A leader on a slow link kept the lead of a pair

**Class:** hang. **State:** fixed. It was in release fd531f7c.

**Found by** a model that tried a fleet's weekly faults on real processes.

**How it showed.** One replica was dead, and the leader's link dropped to 5 Mbit/s. A full shard's 31,700 samples a second need over 8 Mbit/s at the leader, and under 2 at a follower. The lead stayed, 1,700 samples a second were saved, and the log named the dead replica as the slow one.

**Cause.** A follower holds its link to the leader against that to the other follower, and it takes both to depose one. A pair has neither. And a dead replica's lag counted as slowness until it had been silent for 10 s.

**Fix.** A pair's follower pings the query server whose call is overdue, as its yardstick. If that link is quick and the leader's is not, it says so in its messages, and the leader hands over. The lead does not return for balance until the third is back, since a link that suits a follower looks sound. A replica that is out is never named as slow.

- Handing over whenever calls are overdue would need no yardstick. But a slow follower under a backlog makes them overdue too, and would then lead half of the time. With the yardstick, a follower at 5 Mbit/s under a backlog of 120 s never got the lead.
- The first version passed its trial, but only after five hand-overs in 20 s, and 133 refused writes. The successor gave its campaign up before the vote had crossed the slow link, and the old leader won the next. A pair's candidate now waits for its only voter, and a leader that has handed over for slowness does not campaign for a second.

In one run the lead then moved in 0.2 s, within a second of the link's drop. No write was refused.

**Test.** `TestAPairIsLedByTheReplicaWithTheSoundLink` in `internal/storage/replica`, and the script `slow_link` in `leadership`.
