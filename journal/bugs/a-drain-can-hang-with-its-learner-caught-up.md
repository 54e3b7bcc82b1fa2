# A drain can hang with its learner caught up

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Three machines with two shards were renewed in turn, under writes. In each drain's first 0.8 s, another storage node restarted. Three of about 55 drains did not end in 25 s, while the learner said "is to take a seat in shard 1, and is at entry 832 of 832". One hang of over 60 s had ended 16 s after the learner was stopped for a restart.

**Cause.** Not found. Two guesses are untested: a voter lacks the layout that names the learner, or the learner's `linkWatch` stays cut off.

**Fix.** None was tried.

**Test.** None yet, since it has only shown as a race on real processes.
