# The simulated operator ignored a forked map

**Class:** flaky test. **State:** fixed.

**Found by** schedule 250 of `TestSimulation`, at commit 8c1b2f04.

**How it showed.** "Never ready after overrides". Two replicas were blocked on old or empty disks, and about a hundred overrides were refused, each with "the map has gone on in separate lines ... add --keep-map NODE".

**Cause.** The move `rollBackTwo` spoils two disks at once, and both are placers of the map. A log of every value that the four placers accepted showed this:

1. A, B and C accepted rounds 285 and 286. The root refused both, since it had already promised a later round, and stayed at 282.
2. A stopped, B was emptied, and C went back to a copy with round 267. Only A's disk now had the two rounds.
3. The root, B and C went on from 282, in the cold round 290.
4. A returned with a chosen value that the others lacked. That is a true fork.

The placers were right in step 3. They saw one empty disk, one restart and one dead node, and with one bad disk that must need no operator. The override was right too, since [only an operator can choose a line](../asking-around-for-another-map.md). But the simulated operator repeated the refused command, and never added the flag that the refusal and the runbook ask for. The operator of `TestHealing` already did.

We first suspected that day's changes to overrides and layouts. The rules for quorums and for this kind of fork are those of cb4f9845.

**Fix.** In `rollBackTwo`, the operator answers that refusal with `--keep-map` and the line that has had the latest round. It does so once, and only if the root had missed a round that the sound disk holds. Every other fork still fails the schedule. Our first change lacked those two conditions, and another model, which checked it, found that it would have forgiven needless forks. The move still forgives no lost write, and a schedule without that refusal makes the same calls as before.

**Test.** `TestAnOverrideThatEndsAForkOfTheMapKeepsTheWritesOfTheSoundDisk` in `internal/storage/replica` makes such a fork on purpose. It requires that a plain override is refused, and that one with `--keep-map` keeps every write.
