# What no protocol can end

**Problem.** The README listed seven ways to lose data or to answer wrongly for which no fix had been found, each with a test that was expected to fail. A list like that cannot tell a reader what is a bug and what is a limit.
A design review (a model) argued that none of them can be ended. We tried to break each argument, and what seemed to hold became four assumptions in the [guarantees](../docs/guarantees.md). The one about edits has since been refuted.

The bar was that killing, pausing, cutting off or restarting nodes, and one old or empty disk, may never be enough. Each case must need a second bad disk or an operator's act. Its test must assert what happens then.

All four arguments have one form. Two runs look the same to every node that has to decide, and in one of them that node must go on. So it goes on in the other too.

## One bad disk at a time

### Two old disks, and the server that knows is away

The three replicas and the other servers are exactly a cluster from before the write, beside one dead server.

| Attempt | Outcome |
|---|---|
| Have the server record every write | [Built](recording-every-write.md). It ended the cases in which the server had merely restarted. |
| A cold start waits for every query server | It would end the case, unless that server's disk went back too. But one dead server of 441 would stop every shard. |
| The server tells other servers before it confirms | A cluster with one root has none, and the others can be away too. It only raises the count of absent nodes, for a round trip on each write. |
| The map or the bucket records each write made while a replica is away | Their outage would stop those writes, and the map is on the same disks. |

Both copies of the write are gone in any case. A record can only turn silence into an error.

### A given-up disk beside an old one

On three machines, A and B are a [fixed pair](fixed-pairs.md). An override gives up B, and goes on with A and C. A's disk then goes back, and A meets B.

The manual said to stop a node before giving it up. The review showed that this is not enough, since B can be started again. We made that schedule a test, with B cut off, stopped, or stopped and emptied. In twelve seeds of each, A and B answered without the later write.

| Attempt | Outcome |
|---|---|
| A pair that restarts as a whole waits for the third replica | It would end the new schedule. But on three machines every power cut beside a dead machine would then need an override, and a replica that returns already cannot stand in there. |
| A node notices that its disk is a copy, by inode numbers or times | It misses block snapshots. Worse, it would not help: B beside an A that is known to be bad is the ordinary replacement of a disk while C is dead, which must go on. |
| The override is recorded on every query server | The roots run on the same three machines. B's is off with B, and A's goes back with A's machine. It narrows the case, and does not end it. Servers that have written since the override already know. |
| A fourth machine | Ends it: C stands in without an override, and the pair is not fixed. None of 36 runs answered wrongly. The manual recommends it. |

Nothing here is free for a cluster of three, so we corrected the advice: a given-up disk is bad until its node is ready again, or off for good.

**That advice was wrong too, at first.** Its test restored A's disk as soon as B was ready, and the map forked. B's replica had caught up, but its copy of the map had not, and never would have unless the map moved back to it.
The same held for any retired placer, so old disks could pile up one at a time without any override. That was [a bug within the promise](bugs/retired-placers-kept-their-old-copies.md), and is fixed. We had believed the review that this row needed two bad disks at once. Only the test of the advice showed otherwise.

With a spare, one override can give up two nodes, and one that was left running vouches for the other. The random walks met that about once in 300,000 runs. Those are two given-up disks, and the walks now stop the voucher first.
A second reader (a model) noticed that no disk goes back in this case, and that the manual did not list it. It now does, and the script `two_given_up` shows how it ends.

The same reader found a bad disk that the manual did not count: a replica that takes part in an override while it is behind. Until it has copied what the override keeps, some confirmed writes are on one disk only. If that one is emptied too, the shard waits for another override (`TestAnOverridesOnlyFullCopyIsNotLostInSilence`).

### Former placers

After that fix, `TestRetiredMembersWithOneBadDiskFormNoQuorum` tries 1,440 ways in which four members can have missed their retirement, restarted and been cut off, with one disk old or empty. None goes on. With two old disks they do, and are then exactly a cluster after a power cut.
A lease from the map would stop them, but clocks would then decide answers, and a cluster that was off for longer than the lease could not start.

One gap was left at first: a former placer with an emptied disk does not know that it was one, and so its disk stayed bad for that old quorum. That was [a bug too](bugs/an-emptied-former-placer-vouched-for-old-disks.md), and is fixed.

### Both sides of an override

An override exists to go on without a quorum, on the operator's word that the rest is dead. The rest, if it is a quorum, sees only a minority fall silent.
A lease helps only if that side has no map of its own, and a dead map would then stop every shard. Having the operator name the stopped nodes was [tried and withdrawn](silence-gives-up-nobody.md#an-override-tried-and-withdrawn).

## An edit without an answer may still be running

**This argument was wrong, and the assumption is gone.** We had said: a server gets an edit and then a write. Either the client gave up and then wrote, and the edit must not land. Or the client still waits while another sender writes, and the edit must land. The messages are the same.

An independent tester (a model) saw that the edit need not land in the second run. To refuse it is safe in both, and so is to hold the write back. We had dismissed refusal because no live series could then be deleted, which is a matter of progress and not of safety, and has [its own remedies](declaring-an-edit.md).
The argument also hid a bug: an edit that Sluice itself had answered with 503 [could land later](bugs/an-edit-that-failed-erased-a-later-write.md).

What holds is narrower. One message that arrives with no exchange before it cannot be dated without trusting clocks. So a named attempt that asks for no ticket begins when it arrives, and its client must withdraw it if no answer comes. Sluice could only refuse all such requests, and with them the commands of the last release.

## A copy of the disks is no backup of archived days

Copying only reads, so the original is in the same state with and without a copy. It must erase from the bucket what was deleted. To keep every file would break that promise, and to keep the samples on the disks is to have no archive.
The fact that is missing can be stated, by `backup --hold`. Without it the copy [fails explicitly](bugs/a-copy-loses-its-archived-days.md).

## An override of damage may lose writes and edits

All three replicas have lost the same bytes, and an operator has chosen to go on. A lost entry may have been a write or a replacement, and what is left is the same in both runs.
Repeating each entry's keys and times in later entries would save some samples, for a far larger log, and those bytes can be lost too. Reads [warn of the loss](bugs/an-override-of-damage-can-still-drop-sound-samples.md) until it is acknowledged.
