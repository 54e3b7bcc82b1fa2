# A root that uses its cores

The root's one merging goroutine ran for nine tenths of the nightly export, at 0.33 s a GB. [Vector code](vector-code.md) made the rest of the tree faster, but that alone gained next to nothing, since the root was the limit.
Half of that goroutine's time was copying records, which had gone cold in their windows. The trailer's tally, at 0.09 to 0.14 s a GB under a lock, would have been the next limit.

## Who copies

The first three rows are from a model of a root with 40 inputs, in CPU-seconds a GB.

| Option | In all | The merging thread | Verdict |
|---|---|---|---|
| The merge copies, and prefetches each record | 1.10 | 0.175 | Not enough for the root. Leaves and mids do this. |
| `writev` from the inputs' frames | 1.13 | 0.079 | Ties each input's credit to the client, and TLS would copy anyway. |
| **The merge leaves holes in a frame, and a goroutine for each frame fills them** | 1.07 | 0.071 | Kept. |
| The connection's goroutine fills them, just before it writes | | | Saves a trip through the cache. But a stalled client would hold the inputs' frames, and all code that reads a result would have to know about the holes. |

The copying is part of the pump, which sends every stream's frames, so a mid could use it too. But only frames of 256 KiB or more are worth waking a core for, and only the root has those, for a fast reader. Larger frames on a mid gained nothing.

An input's frame may be used up before its records are copied. Holding back its credit would deadlock a small window against a frame that is still being filled. So the credit goes at once, and the pump holds the buffer
on Elastic memory. If there is none, it finishes the copies on the spot, which is the old design.

Each connection to the client now tallies the frame that it has taken, and only joining two tallies waits for a turn. In a profile of a real root with 40 inputs, the merge is below 0.17 s a GB,
and each of the four connections takes 0.14.

## Then the cores are the limit

So the rest is CPU, in any role. These ran on a quarter of the full tree, on 8-core machines, three exports each. A machine's speed drifted by a fifth between runs,
so we compared each role's CPU with that of a role that the change does not touch.

| Change | Effect | Kept |
|---|---|---|
| XXH3 in place of the links' CRC-32C: 65 to 93 GB/s against 20 to 23 | The links' checks fell from 4.6% of all CPU to 1.7 | Yes |
| Leaves and mids prefetch a record's samples as it enters the merge | A tenth off the leaves, and a sixth off the mids | Yes |
| No yield after each frame, where there are several cores | About 5% off a mid in a small tree | Yes |
| Frames of 256 KiB to the client, to stay in a core's cache | None | No |
| Frames of 256 KiB between nodes, or three frames to a write | None | No |
| Windows of half or twice the size | None | No |
| Reno in place of BBR on loopback; waking the runtime's monitor a tenth as often | None | No |

We had expected the wake-ups to be the next gain, since they are a tenth of the profile. Nothing that should have made them rarer showed in the total.

The remaining profile has no hot spot. Storage takes 44% of the CPU, most of it the generator and its encoder. Leaves take 16%, mids 11, the root 15 and the client 15.
A quarter of all that is the kernel, moving each byte through four sockets.

Without AVX-512 the cores were the limit already, so the gain is smaller. On such a machine the export keeps 30 of 32 cores busy, and takes 0.84 of the released time.
