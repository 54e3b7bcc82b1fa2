# What a mend may cost

Two faults were reproduced with real processes, each from one flipped bit.

- **In the page of a small segment of late readings.** A lost page leaves only a range of keys and the segment's times, and the peer sent all that it had there. For one reading in each of 40 days, that is the whole store.
- **In a segment of months, from an earlier release.** The mend needed room for all of it, and no split, purge or expiry touches a damaged segment.

A mend also kept no margin, so each attempt that did not fit left the disk with a few KiB.

## Fetching and writing what was lost

| Option | Verdict |
|---|---|
| A second copy of each page, or each page's series and times in the tree | Helps only new segments, changes the format, and the copy can be lost too. |
| Seal late readings into a segment for each day | A file for each day at each seal, which [the layout](a-segment-for-each-day.md) is built to avoid. |
| Fetch everything, and leave out what the other segments have | Cures the disk, but not the network. It is what happens with a peer of an earlier release. |
| Fetch digests, and then each piece that differs | A call for each piece, and a new kind of request. |
| **Leave that out, and also tell the peer which pieces the others have** | Chosen. A request lists up to 4,096 hashes of key, count and sum. They come from pages, so neither side reads a held piece's chunk, unless its fragments overlap. |

One shard of three processes with 128 MiB each, on one machine, held 1,000 series for 40 days in 80 MiB. The damaged segment had 40 readings in 2,271 bytes. Each row is one run, and ended in the right checksum.

| | Fetched | The new segment | Time |
|---|---|---|---|
| Before | 80 MB | 78 MB | 1.0 s |
| Leaving out, with peers of the last release | 80 MB | 2,271 bytes | 1.3 s |
| Also with the list | 84 kB | 2,271 bytes | 0.09 s |

The 84 kB are the 40 pieces that have a late reading: a piece comes whole.

A sample is left out only if a scan without the segment would show the very same value. Each of these would otherwise lose one, and has a mutant:

- The lost sample replaced one in an older segment. So another value does not count.
- It was written again after a deletion. So the others are read through their tombstones.
- It replaced an equal value, which a purge is taking out of the older segment. So the mend also claims the segments that its own overrides.

Memtables do not count, since a crash loses them.

## Room

A mend now has a job's throttle, and so has a merge of tables. Every job stops one buffer before the disk counts as full, and not just after.
With 1 MiB to spare beyond a margin of 205 KiB, mends and a purge used to leave under 4 KiB; they now leave the margin.
On a disk that is as good as full already, a purge may be all that can make room, and may be waiting for a mend. Only then do those two borrow the margin. What a seal needs is never lent.

| For a segment that does not fit | Verdict |
|---|---|
| Patch the chunk in place | The peer's bytes differ, since replicas merge at their own times, and snapshots count on files that never change. |
| Refill | It needs more room still. |
| **Mend a front at a time, as a split moves it** | Chosen. Once the fronts have passed the damage, the rest gets a new checksum and stays. A test mends a segment with a third of its size free. |

The rest is marked in the manifest, so a restart or a copy goes on with it. Without hard links or holes, or if the root of its tree is lost, a segment still needs room for all that is left of it.
A failed link used to fail the split for ever, and kept the segment from being purged. It now falls back as a failed hole does.

## Wrong guesses

- We took it that a deletion always makes room. But its purge waits for the mend, which copied the deleted chunks too, so both waited for an operator. A mend now skips the chunks that are wholly deleted or expired.
- A mend that must match its old total now stops as soon as it has too many samples. That let a mutant of the final comparison survive, since the test had no peer with too few.

## Turns

Purges always went first. In a test with a deletion every 20 s and purges of 30 s, an hour passed without a split or a last merge, and dropped keys stayed on the disk.
A deletion in a segment that was due to be split waited too, since the split is its purge.

Now three queues take turns, job by job: purges of segments, purges of tables, and all else. The last keeps its order, since a last merge between two fronts of a split would write each day again for each front.
The price is that a deletion's purges alternate with splits and last merges while any are due. Shares by time would bound that more exactly, but the layout has no clock.
