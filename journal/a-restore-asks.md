# A restore asks where its backups leave doubt

**Problem.** [The last backup decides a restore](the-last-backup-decides.md), and that rested on guesses: a client's clock gave the order, a topology's id said which backups to compare,
and an old or partial manifest was taken to have missed whatever it lacked. Each guess brought deleted samples back with exit status 0.

**What orders backups.**

| Option | Why not, or why |
|---|---|
| A query server's clock | Roots have different clocks too. It is kept for what the logs cannot order: two clusters, two lineages, or two backups that began together. |
| The logs at a backup's end | Needs no further request. But a long backup then wins over a short one that began later and has a correction. |
| The sum of all indexes | One number, but there is none while a shard is away. |
| **Each shard's index at the start** | Chosen. The export asks once, for a second at most, and goes on without. |

**What shows a loss.** The log already tells histories apart: an override raises its era, and [the term leaps at random](bugs/forked-logs-passed-for-each-other.md) when two replicas recover together.
Within one history terms never fall, so a few entries from each backup show whether both can be of one log. That needs no new state on any disk, and a refilled disk has it too. It costs a manifest up to nine entries for each shard.

**What a doubt does.** Refusing every pair of backups that is in doubt would stop most restores after a move or an upgrade, where the later backup simply has more.
So such a pair is read side by side, and only a real difference stops the restore. All differences are listed at once, since one flag answers them all.
Pairs that their manifests settle are still read one at a time.

**What is left.** [Backups of earlier releases](bugs/a-small-loss-between-old-backups.md) have no logs, so any difference between them is asked about. A doubt about one shard counts for all.
