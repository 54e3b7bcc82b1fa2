# A series in 300 bytes, and shards of 20 million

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

Against 94bc2de8 with 1,074 bytes a series, which takes 2.0 to 2.3 µs and 13.1 bytes of disk writes for a live sample, and 42 to 45 µs for a new series:

| Series; bytes of cap for each | Live µs | Disk bytes | New µs | Worst write, s: new; live | Peak of the cap |
|---|---|---|---|---|---|
| 2 million; 1,074 | 1.6, 2.0 | 7.7, 10.5 | 30, 36 | 2.1; 0.3, 3.3¹ | 76% |
| 2 million; 400 | 2.4, 2.5 | 13.7, 14.8 | 37, 39 | 4.4; 2.8 | 83% |
| 2 million; 300 | 2.4, 2.4, 2.8 | 12.7 to 14.6 | 49 to 68 | 3.2 to 5.6; 4.7 to 6.8 | 83% |
| 2 million; 200 | **17** | **85** | 57 | 3.2; 5.4 | 82% |
| 8 million; 400 | 2.4 | 10.1 | 63 | 4.5; 2.1 | 79% |
| 20 million; 300² | 1.9 | 11.0 | 54 | 5.5; 4.2 | 84% |

¹ With a slack of a fifth. Roomy nodes have three tenths again. ² On a machine of its own, before the two wrong guesses below were fixed.

At 20 million, 94bc2de8 took 93 µs for a new series, and by a model 36 bytes of disk writes for a sample. The store alone, with 200,000 series, takes 2.1 to 2.3 µs for a late sample in sealed time in place of 4.0 to 4.6, and 1.0 to 1.4 in place of 1.45 in the memtable (three runs each, in turn).

## Wrong guesses

- **The first pacing covered only the slack.** A burst of new series has several memtables waiting, and stopped for whole seals. It now covers all room that was free when the seal began.
- **The first replay took only commands without new series.** With 3% churn, about a third of the commands have one, so the runs were too short. Replaying 18 minutes of 20 million series took 31 s, and a refill 42 s, of which the copy was 10.

## What stands in the way

- **There is still a cliff**, now between 250 and 300 bytes a series in a shard of 2 million. A series' first sample takes a whole line of 64 bytes, so a memtable that cannot hold one for each series is sealed every minute. Smaller first lines would make it a slope.
- **The worst write is over 3 s** under a burst. A seal reports no progress while it sorts new keys, finishes a table, or syncs, and a tight cap leaves the kernel little room for dirty pages.
- **A tight node has little page cache.** Beside writes, 2% of 47 minutes took 3.9 s at 400 bytes, against 0.9 to 1.6 s at 1,074.
- **Late samples in a cluster gain less than the store's figures.** One late minute cost 7.7 µs against 10.0 in a roomy node, and 11 to 40 in tight ones. There it adds a line to each series, which brings a seal forward, and the search for gaps reads a cold disk.
- **Eight hours in one batch** cost 0.2 µs a sample, as before. Nothing was tried for that, nor for meters that report every 15 minutes.
- **No machine has carried a whole machine's load.** The script's header has the command, which needs about 60 GB of memory and as much disk.
