# A drain can hang with its learner caught up

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Three machines with two shards were renewed in turn, under writes. In each drain's first 0.8 s, another storage node restarted. Three of about 55 drains did not end in 25 s, while the learner said "is to take a seat in shard 1, and is at entry 832 of 832". One hang of over 60 s had ended 16 s after the learner was stopped for a restart.

**Cause.** Not found. It showed twice more on real processes. In the first, a peer of the learner restarted just as that took its seat. In the second, a build that logged the learner's calls showed it fetching from a follower, with `LacksLink` still set after 12 s. So its `linkWatch` stays cut off, and the link between it and the leader is the suspect.

**Fix.** None was tried.

**Test.** None yet. 360 simulated drains beside such a restart all ended, which points to the real links.
