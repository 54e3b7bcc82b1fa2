# A series in 300 bytes, and shards of 20 million

Its replay and its pacing of writes are replaced by [Half lines, even seals and a quicker replay](half-lines-and-even-seals.md).

**Problem.** Writes were cheap, but a fleet was large. A node needed 1,110 bytes of its cap for a series that takes 107, and its limits were constants: a seal every 85 million samples, a table every 524,288 new series, 16 MiB for a job.
So a shard of 20 million series sealed every 4.4 minutes, for 30 to 40 s of one core. The goal was 1.5 billion series in three copies on 24 machines of 128 GB.

All figures are from `scripts/bench-density`: one shard, the generated fleet with 3% churn, no TLS, writes as fast as they are saved, and CPU of all servers together. **Most cells are one run**, and runs on the shared machine differ by a quarter or more.

## Where the time goes

A profile of a shard of 2 million series in 300 bytes each. The limit is our count of the work that the design cannot avoid.

| Live sample | Share of the node | Limit |
|---|---|---|
| Leader: finding the series' number | 22% | One miss of the processor's cache. It takes two or three, since the table is five sixths full. |
| Leader: comparing, rechecking and encoding | 28% | One more miss, on the series' line |
| Each replica: applying | 37% of a follower | Two misses: the index and the line |
| Each replica: sealing | 43% of a follower | About 1 µs a series, however few samples it has |

Seven misses of about 20 ns, when they overlap, and a seal every 25 samples make about 0.3 µs for three copies. Storage takes 0.9 to 1.7. A seal's cost for each series is what memory buys off, so everything below follows from it.

## Choices

| Question | Choice | Why not the others |
|---|---|---|
| Who gets idle memory | The store leases up to 60% of the ledger, which acts as a smaller one meanwhile, and keeps the lease between seals. | Fixed shares would take the caches and scans of roomy nodes too. A loan cannot be recalled from a memtable. A pool would count as reserved, and make scans park all the time. Giving way to scans would bring a seal a minute, just during the night. |
| The cells of a line | Packed by the bit, with 16 widths. | By itself, a head of the generated fleet falls from 4.33 to 3.05 bytes a sample. Reading it takes a third longer. |
| The cache of numbers | Parts of 24 MiB that grow by a fifth, up to five sixths full: 29 to 35 bytes a series, in place of 32 to 64. When full, it admits one miss in eight. | Slots of 16 or 20 bytes would save 2 to 4% of the cap, and compare less than the whole ID. |
| The memtable's index | Sized from the last memtable, and no longer to a power of two. | At 20 million series it took 13 bytes each at the first write, which was most of the slack. |
| A large seal | One goroutine lists the series, up to eight encode them, and one writes. The files are the same, byte for byte. | A segment for each range of keys would multiply the files that a night reads. |
| Writes during a seal | The free room opens up with the seal's progress. | They stopped until the seal ended. A leader that waits for a seal which advances no longer counts as slow. |
| Replay | Up to eight workers read the same commands, and each extends the lines of its own series. | A memtable in parts would change every reader. Each worker decodes all items, which is 40% of the replay's CPU. |
| Late samples | A segment that is asked in vain gets each series' longest gap, in 4 bytes. In the memtable, only the line that a sample falls into is packed again. | A locator takes 12 bytes, does not fit a tight node, and still costs a read. |

## Results

On a machine of 32 AMD EPYC cores that ran only these clusters, three at a time on separate cores and one disk. A large shard had 18 cores, and the others 7.

| Program; series; bytes of cap for each | Live µs | Disk bytes a sample | New µs | Worst write, s: new; live | Peak of the cap | Export of 2% beside writes, s |
|---|---|---|---|---|---|---|
| 94bc2de8; 2 million; 1,074 | 1.81, 1.57 | 13.1 | 34, 23 | 2.0; 0.4 | 68% | 0.33, 0.90 |
| Now; 2 million; 1,074 | 1.46, 1.42 | 7.7¹ | 24, 22 | 1.2; 0.3 | 62% | 0.79, 0.98 |
| Now; 2 million; 400 | 1.80 | 9.9 | 49 | 2.9; **8.4** | 83% | 1.26 |
| Now; 2 million; 300 | 2.02 | 13.3 | 38 | 2.3; **6.6** | 83% | |
| Now; 20 million; 300 | 2.03 | 13.3 | 50 | 2.9; **7.1** | 84% | |
| An earlier step; 2 million; 200 | **17** | **85** | 57 | 3.2; 5.4 | 82% | |

¹ Its first seal was still to come, so this row and its CPU flatter it. On the shared machine, 70 minutes with a seal took 10.5 bytes.

The shard of 20 million kept its leader. A killed replica replayed 15 minutes and was ready after 18 s; a full memtable has about 24. A refill of 5.7 GB took 28 s, in place of 58 s for 5.1 GB on a busy machine.

At 20 million, 94bc2de8 took 93 µs for a new series, and by a model 36 bytes of disk writes for a sample. The store alone, with 200,000 series, takes 2.1 to 2.3 µs for a late sample in sealed time in place of 4.0 to 4.6, and 1.0 to 1.4 in place of 1.45 in the memtable (three runs each, in turn).

## Wrong guesses

- **The first pacing covered only the slack.** A burst of new series has several memtables waiting, and stopped for whole seals. It now covers all room that was free when the seal began.
- **The first replay took only commands without new series.** With 3% churn, about a third of the commands have one, so the runs were too short. Replaying 18 minutes of 20 million series took 31 s, and a refill 42 s, of which the copy was 10.

## What stands in the way

- **There is still a cliff**, now between 250 and 300 bytes a series in a shard of 2 million. A series' first sample takes a whole line of 64 bytes, so a memtable that cannot hold one for each series is sealed every minute. Smaller first lines would make it a slope.
- **The worst write is over 3 s** under a burst of live samples. We have not found out why. A seal reports no progress while it sorts new keys, finishes a table, or syncs, and a tight cap leaves the kernel little room for dirty pages.
- **A tight node has little page cache.** Beside writes, 2% of 47 minutes took 3.9 s at 400 bytes, against 0.9 to 1.6 s at 1,074.
- **Late samples in a cluster gain less than the store's figures.** One late minute cost 7.7 µs against 10.0 in a roomy node, and 11 to 40 in tight ones. There it adds a line to each series, which brings a seal forward, and the search for gaps reads a cold disk.
- **A list of 100 values among 300,000 ended ones** takes 252 ms, and their series 75 ms. It took 15 to 30 times as long as those, and the aim was three.
- **Eight hours in one batch** cost 0.2 µs a sample, as before. Nothing was tried for that, nor for meters that report every 15 minutes.
- **No machine has carried a whole machine's load.** The script's header has the command, which needs about 60 GB of memory and as much disk.
