# A new voter recovers from one peer

## The problem

A replica recovers at every start, and needs both other voters for that, since an earlier process may have made a promise to either. A learner can do that only once it has been added. If either peer died in between, the shard [waited for an operator](bugs/a-death-just-after-an-addition-stops-a-shard.md).

The same rule stranded a replica that restarted behind [a cut link](leading-around-a-cut-link.md).

## The options

| Option | Verdict |
|---|---|
| Recover as a guest, before the addition | A recovery ends a term, so any retired node could depose leaders. And in a drain the pair lasts one round trip, which the learner may never see. |
| Name the learner's process in the roster, as a cut names its heirs | The plan at first. It changes an entry's format, so it needs a new version of the log, and does nothing until all three replicas have that. |
| **Let the new voter prove by itself that it is older than its addition** | Chosen. No message or file changes, and it works beside peers of 94bc2de8. |

## The argument

The roster only had to name the process so that the process could know that it was running before the addition. It can know that already. An addition is committed only once both members of the pair hold it, and a replica that has recovered never lacks an entry that it has helped to commit. So one reply from a recovered member, whose log lacks the addition, shows that the addition was committed after this start. A learner always has such a reply, since it fetches the log from them.

Such a process can have forgotten nothing that matters. Its predecessors made their promises under earlier rosters, and both members of the pair committed the roster that ended those. So either member has every entry that a predecessor helped to commit, and both have left every term in which a predecessor's vote could count. Under the new roster, only this process has made promises.

The rule is one more case in `chooseSources`: a peer that has not been heard is passed over. Every other check of a recovery still applies to the peer that has been heard.

If the follower dies before the leader knows that the addition is committed, the leader can only go on by a reseed with the new voter, which must have recovered for that. So the rule also holds for an addition that is not known to be committed. The map must then confirm the history, and the pair must not be a fixed one, whose members are read beside the replica that is out.

## What it does not cover

A process that starts in the round trip between the pair's last reply to it and its addition has no proof, and recovers from both peers as before.

## Checks

200,000 random walks passed, with 1.6 million old or blank disks and a million committed rosters. So did 1,200 simulated schedules of healing, 300 of growth, 300 in three sites, and 1,500 of one shard.

The walks can see the danger. If any added voter may skip a peer, with no proof that it is older than its addition, a reader misses a committed entry by seed 63. That mutant is kept, and the script `new_voter` has the case in a few lines.
