# Stale settings could still reach a shard

**Class:** loss. **State:** fixed.

**Found by** the model that fixed the bugs around it, by reading. An independent tester (a model) showed the first way below.

**How it showed.** A shard without a retention lost 100 of 200 samples to a topology file with `2d`, once two of its replicas had that file and

1. were spares whose folders had been emptied while they ran, and had restarted;
2. had started on empty disks, as new machines do; or
3. were spares that had joined replicas of cbf88cf3.

A damaged `settings` note had the same effect.

**Cause.** A node asked for its shard's settings at one moment only, as a spare that takes a seat. Wherever it had no answer afterwards, it took its own file for right.

**Fix.** The note can now say that the question is open. It does so on an empty disk, if it was damaged, and until both peers have answered, since one alone may have the same stale file. The node asks each second until then, and starts anew in its process if its settings change.
The seat and the settings are written by one function, also when they are restored.

An independent tester (a model) broke the first version of this in three ways.

| How it showed | Cause | Fix |
|---|---|---|
| One new disk ended a shard's retention. | Of two answers it took the longer, so one outvoted setting became two. | A replica says whether the shard's cutoff has passed its own, and then does not count. A vote for the node's own file would have let two stale files win again. |
| A node overruled a shorter retention in its file while a peer was away. | The question stayed open when the file changed. | The note records the change, for each setting. |
| Beside cbf88cf3, a retention that had been turned off came back. | That release cannot tell its settings, so the node read them from its cutoff. But a final cutoff stays for ever. | That is now only a guess, which leaves the question open. Once the node has caught up, it goes by the cutoff that each peer finds due, which their messages have always carried. |

Keeping the settings in the map was not needed. Running without a retention until the peers answer was rejected: every refill would need a restart. A node's own file thus held until the first answer, which [proved wrong](a-new-disks-vote-outvotes-the-right-retention.md).

A query server does nothing with `retention`. With a stale `archive` it refuses to attach days or to list held files, so nothing is removed.

**Test.** `TestSparesThatLoseTheirNotesExpireNothing`, `TestNewMachinesWithAStaleRetentionExpireNothing`, `TestANewDiskDoesNotTakeTheRetentionOfAnOutvotedPeer`, `TestAChangedFileEndsAnOpenTakeoverInThatSettingAlone`, `TestAnOldReplicasCutoffShowsItsRetention`, and `TestTheVotesOfOldReplicasCorrectAGuessFromTheirCutoff`.

**Cost.** A disk that is replaced while a shorter retention is being rolled out keeps the longer one, until its `settings` are deleted. The status names the difference.
A spare without `archive` that joins only replicas of cbf88cf3 does not learn of theirs. It loses nothing, and says why it is not ready.
