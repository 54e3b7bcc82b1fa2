# Judging a move

The scheduler used to know one thing of a node: whether it answered. [Bad disks](bugs/healing-judges-a-node-by-its-answers-alone.md) and [broken links](bugs/one-broken-link-stopped-a-move.md) both hid behind an answer. Now each node tries what a move needs of it, and says so in its `heal.Standing`.

| Option | Verdict |
|---|---|
| Replace any replica that has been fenced for `heal_after` | Disks that fill together, and long refills, would use up all spares. |
| Cancel a copy that makes no progress | A copy yields to exports, and an heir waits for its turn. Neither can be told from one that is stuck. |
| A node with a bad disk refuses `map.layout` | It may be the only one to know a later layout. |
| **It answers, and says that its disk fails** | Chosen. It probes only while it is asked, so a replica in a whole shard pays nothing. |
| Replace an heir that the leader cannot reach | A growth often has no spare left. Moving the lead needs none, and no second copy. |
| Move the lead for a learner too | Built first. The learner is seated, but cannot recover. |

A replica has one flag for a missing link, whether to the archive or to an heir. cbf88cf3 knows that flag, and so does not hand the lead back. The price is that while an heir is dead all three replicas set it, and a leader that also lacks the archive then stays.
