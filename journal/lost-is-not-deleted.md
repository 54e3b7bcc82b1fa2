# Lost is not deleted

**Problem.** [The last backup decides a restore](the-last-backup-decides.md), also by what it lacks. An operator lost all disks and ran `init` from the same topology, and the weekly backup fired before the restore.
That backup had the same cluster id and almost nothing in it. The restore of all backups saved 243 samples, skipped 79,925,959 as deleted, and exited with 0. An override loses samples in the same way.

| Option | Why not, or why |
|---|---|
| `init` makes a new cluster id | Each machine runs `init` by itself, on its own copy of the topology. Certificates and handshakes carry the id too. |
| Each shard agrees on a random id in its log | Exact, and free of clocks. But it changes the log and the store, and a manifest would list 800 ids. |
| Judge by content alone | Needs nothing from the cluster. But the loss of one shard in 800 looks like a deletion, and a large deletion like a loss. |
| **Each disk records the time of its last `init` or override** | Chosen. The machines need not agree, the latest time stands for the cluster, and it can be compared with a backup of an earlier release. |

That time is the start of the *lineage*. A backup whose lineage began after an earlier backup decides only for the samples that it has. If that leaves a sample in doubt, import stops before it sends anything.
It does not simply restore the sample, since it may have been restored and then deleted. After a full restore the next backup lacks nothing, and there is no question.

**How the time gets into the manifest.** The client asks a root for it once the data has come, and the root gathers it as it does the status. Carrying it in every stream would have changed the protocol between nodes.
A silent node delays the status by 1.5 s a tier, so the client waits a second and a tenth of the run's time at most, and then goes on without.
The question must come last, since an override may fall inside a long backup. So every wait for it adds to the export:

| The root waits for a silent node | Cost |
|---|---|
| As for the status | One frozen replica took an export of 0.03 s to 1.03 s, and cost it the lineage. |
| A share of the client's wait | That export took 0.4 s. On 24 machines with one away, a night of 11 s waited 1.4 s. |
| **100 ms, and longer only if a shard has fewer than two answers** | Chosen. Such an export takes 0.17 to 0.31 s, and 0.07 to 0.12 with no fault, in four runs each. |

Two answers are enough only because two disks know. At first only the replicas that took an override recorded it, and the survivor beside two empty disks never did. The root now tells each replica of that shard that answers.

**Backups without a lineage** are judged by content: import asks if one lacks more than half of an earlier one's samples in its range.
That goes by its count and its oldest sample. Reading each pair side by side would read a year's 52 full backups once for each of 365 daily ones.

**What the time alone does not see,** and [the shards' logs](a-restore-asks.md) now do. Three disks that were all rolled back to a copy keep their lineage. A refilled disk has no record, so a restore hands each lineage on to the later backups;
it misses one only if two disks of the shard were replaced or missed the override, before the next backup, and the third is replaced too, or slow during that backup. And it compares a storage node's clock with a client's, which must agree to within the time from a backup to the loss.
