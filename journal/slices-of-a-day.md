# Slices of a day

**The problem.** An erasure must in the end leave the bucket, so a backup rewrites each file that holds a deleted sample. A shard's day was one file of 4 GB. Erasing one series' three years therefore wrote 4 TB.

| Option | Outcome, calculated for 800 shards |
|---|---|
| Hide the series now, and rewrite once a month | Not built. One erasure costs as much, and takes a month longer. |
| Ranges of keys that each have their own tally and patches | Not built. Late readings lie in every range, so each night would have as many times the tasks and patches. |
| Slices of 64 MiB, with patches that span them | 70 GB for that erasure. A day's list grows from 0.2 to 10 MB. Every storage node reads it, and `--keep` reads them all and lists 53 million objects. |
| **The same with 256 MiB** | 280 GB, and lists of 2.6 MB. `--file-size` moves the balance. |

Slices need no new rule for readers, since a series already comes from the last file that has it. The mark `continues` only lets one cursor read them in turn, so memory does not grow.
The catalog has no keys. A task that rewrites a slice finds its first and last in that slice's index, and whatever lies between slices goes into a patch.

The scan for a patch names every file with a series that has lost samples, also one that a later file overrides. Such slices are rewritten, such patches are dropped, and a new patch then brings the part up to date.
Patches used to be joined before that scan, which could hide a deletion behind an earlier late reading. Now that comes after it, which wastes one patch in eight. And the halves of a split shard give up any of their parent's files together, not only the first.

**Figures.** One shard's day of 120,000 series and 269 MB, with MinIO on the same busy machine. Slices of 16 MiB give it as many as a full shard has.

| | One file | Slices |
|---|---|---|
| The first backup, three runs in turn | 2.4, 1.9, 2.4 s | 2.8, 2.6, 2.9 s |
| After deleting one series | 269 MB, 3.1 s | 17 MB, 1.3 s |
| After deleting its meter's other 19 | 269 MB, 2.4 s | 119 MB, 1.6 s |

A slice costs 35 ms, which would be under 2% of one of 256 MiB.

**What remains.** Keys sort by metric first, so a meter's series lie apart. Spread over 800 shards, each is alone on its own. Under `shard_by` they share one, and touch about half of its slices.
