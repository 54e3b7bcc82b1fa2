# A disk that was given up returned with a higher era, and undid all later writes

**Class:** loss. **State:** fixed.

**Found by** a model that tested the core independently.

**How it showed.** On real processes, in three ways:

| Steps | Then B returned on its old disk |
|---|---|
| A and B went on without C through two overrides. Later C and a blank A went on without B, beside a root that had restarted. | A and C set their disks aside. A complete export lacked 20 saved writes, and had those that were given up. |
| After one override, all disks went back to copies from before it. | The same, where the manual promises a halt. |
| As the first, with one earlier override. | All three halted, though the last override had given B up. |

**Cause.** An era counts the overrides of one history, and replicas took a higher era for a later one. The check for forks passed over positions of another era.

**Fix.** `raft/branch.go`. After an override, every message has the sender's leaps, in a field that version 4 already had. Two branches each have a leap that the other rules out. No disk shows which came later, so:

- A replica that starts sets its disk aside if a replica that runs has an override of its own. It does not take the word of one that it had itself given up.
- A running replica halts if a disk returns from an era that it has never heard of, unless that disk has given it up and knows its last leap.
- In any other meeting of two branches, all halt.
- A running replica is not given up on the word of a lost disk, which only repeats what it has heard. A directed test lost the last writes that way.

A disk with no leap since the fork is treated as before.

| Tried or weighed | Against |
|---|---|
| The wall time of each override | A wrong clock would discard a disk. |
| Never yield to a replica that was given up | Each branch has given up the other. |
| No replica believes a lost disk, running or not | 7 of 3,000 schedules failed. In the one that was read, a second override waited for ever for a blank replica that the first had given up. |
| Leaps in every message | A shard without an override has no use for them. |

The cost: a given-up disk that has leapt since the fork, by an override or a start of the whole shard, now [halts the shard](a-disk-that-was-given-up-halts-its-shard.md) if it returns while a peer starts too. A model that tested the fix independently showed that any `sluice up` does that, and that a given-up process which was only frozen can halt the shard too. Each of these had held before. The operator empties the disk, and nothing is lost. Messages of a shard that has had an override grow by up to about 50 bytes. [One case was fixed later](a-disk-that-forgot-its-fork-won-at-a-start.md).

**Test.** `branch_test.go` in `internal/storage/replica`, with the mutants whose names begin with `branch`, and `TestWhatRulesOutALeap` in `raft`.
