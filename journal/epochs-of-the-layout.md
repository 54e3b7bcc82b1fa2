# Epochs of the layout

**Problem.** Layouts spread by their revision alone. After a return to copies, a node that had no copy still has a layout of the abandoned line, with a higher revision. It [unseated replicas that had confirmed writes since](bugs/a-later-layout-undid-a-return-to-copies.md). The map's own check for forks did not see it, since that node kept no map.

The same disks can also mean the opposite. If only the map has gone back, the later layout is the true one, and the map must catch up without an operator. The two cases differ in one fact: whether the shard has gone on with its earlier voters.

| Option | Outcome |
|---|---|
| Tell the operator to empty all disks without a copy | The manual now says so, but a machine that is off gets forgotten. |
| Let the revision leap to the time at each cold start | A clock decides, and a map that has gone back alone could never catch up. |
| Compare the shard's mark with the layout's roster | A restart commits no roster, so the mark is the same in both cases. |
| Have unseated replicas refuse to leave | Roots have read the stale disks by then. |
| Take no layout of another line at all | A map that has gone back alone would shut the true replicas out. |
| **Record lines in the layout, and starts in the map** | Chosen. |

Only the last was built. The others were ruled out by reading the code.

**The mechanism.** Each cold or forced round begins an epoch, and a layout lists how far it continues each earlier one. Nodes take no layout that does not continue their own, and the map serves no node whose layout it does not continue. Such a node offers its layout to the map.
Replicas that start together need the map's answer, so the map records each seat's epoch before the shard can confirm anything. If two seats have started in epochs that the offer does not know, and the offer has moved or split that shard, the map refuses. Otherwise it merges the two, after a canvass for another map.
A refused node takes the map's layout, unless it holds that shard. Then it waits with its disk untouched, and overrides pass over it.

**Wrong guesses.** We first meant to take the leader's report as the proof that a shard has gone on. A leader reports only a new roster, and only after it has begun to confirm writes.
We also let every query server follow the map that had refused it. Former placers on old disks could so have won a root that was cut off from the true ones. A server now follows only if it has met one of those placers, or none at all.
Nor had we seen that replicas which an override had wrongly given up were halted only because their layout spread. The first placer now tells nodes of another line to ask the map, and a serving replica halts if its refusal shows a later override.
That still left a race, and its test failed in about half of its runs. Where the lost replicas had been placers, their copies of the map are forked from the override's. A refusal takes a round, and none passes once the first placer has found the fork, which also ended its news. So only the replicas that asked in the first milliseconds after the partition halted, and two others could go on serving. While the map is forked, the first placer now sends nodes of another line the times of the overrides in its own copy, which takes no round.
We compared seats by their names alone, but [both lines may use the same names](bugs/seats-with-the-same-names-passed-for-the-same.md). Their rosters are now compared too.

**Cost.** Every cluster now has a layout, so each storage node saves one small note after a cold start. The layout grows by about 25 bytes for each cold start, and each row of the map by about 75. Those are counted from the JSON, and no time was measured. A machine that holds a contested shard needs an operator.

**What is left.**

- Release cb4f9845 records no epochs, and drops them when it passes a layout on. So a layout without one still goes by its revision, and a line that ran wholly under that release can still win.
- If the later disks reach the map before two replicas of the shard have started, the shard goes on from the later disks. Nothing tells that from a map that has gone back alone, and the shard has confirmed nothing yet.
