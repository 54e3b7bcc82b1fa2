# Mending from a peer at any place in the log

A damaged file was rewritten from a peer only if both had applied the very same deletions and replacements. Otherwise the peer's samples might bring back what was deleted, or lack what the file held.
Three faults followed, each reproduced with real processes:

- With one flipped bit on each replica, in different days, two followers stopped at writes that had to read their damage, each before a different replacement. No two replicas had applied the same edits any more, and the shard stopped for good.
- While replacements kept arriving, a follower was never at its peers' edit for long enough.
- B had a flipped bit, C was behind the trimmed log, and A's disk was new. A copied the damage. C would not give up its store for a damaged one, and could not supply B either. Emptying C destroyed the last good copy.

## Options

| Option | Why not |
|---|---|
| Copy blocks by checksum, as TigerBeetle does | Replicas seal and merge at their own times, so no two have the same files. |
| Mend through the log, at an agreed entry | A replica that is stopped by its damage cannot reach that entry. |
| Keep old versions, so that a peer can answer as of any edit | Deleted samples must leave the disk. |
| Refill whenever the edits differ | That was the fallback. It copies 660 GB for one bit, and needs a peer without any damage. |
| **Trust a peer that is ahead, and check one that is behind** | Chosen. |

**Ahead.** A peer that is ahead supplies samples from a later place in the log. They are wrong only until this store has applied the log that far. For an edit sets its samples whatever was there before, and a sample that no edit touches already has the value that its write will bring.
This is how PostgreSQL restores a backup that was taken under writes, and `Mended` in the manifest is its minimum recovery point. Until then the store answers no scan.
A write in that stretch may be refused or accepted differently than on the peers, so its writer gets 503 and repeats it. The replica that is furthest behind always has peers that are ahead, so some replica can always go on.

**Behind.** Each fragment's count and sum are in its page, and each segment's total is now in the manifest. If the new segment has exactly the old total, it has the old samples, whoever supplied them.
A peer also supplies what this store keeps in other files, so the mend first tries to reach the total without those samples, and then with them. A segment of the second release has no total. If it has lost pages, only a peer at the same edit will do, and the count decides.

**Only what is lost.** The old mend asked for all series between the first and the last damaged page, and for a whole table. Two replicas with different damage in one day could then not help each other.
Now it asks for one chunk, one run of pages or one run of keys. A table needs a peer only for its keys.

## A second mend lost a sample

A mend could bring a sample whose write was still to come. That write then found it, and added nothing to the memtable. A second mend, from a peer that had not applied the write, took the only copy away.
A trusted peer must now have applied as far as this store has, up to `Mended`.

## When no copy is left

A write that repeats an unreadable sample cannot be decided, and stops the replica. Skipping the write would be simpler, but the leader may have confirmed it. So `sluice status` names the samples, and the operator either deletes them
or drops them with an override. Sluice does neither by itself.

The same holds if the only peer with the lost samples has missed a deletion among them, which the segment had already carried out, and the log no longer reaches back to it.
Its copy is then too large, and nothing records which samples are to go. A mend that guessed could bring deleted samples back.

Both have changed since: [a repeat is refused](bugs/a-repeat-of-lost-samples-stopped-the-shard.md), and [missed deletions are kept](bugs/a-mend-refused-a-copy-that-had-missed-a-deletion.md).

## Behind the store, but not behind the segment

At first a peer was trusted only from the store's last seal on. About once in 25,000 schedules, the simulation had the last good copy on a peer that was behind that, and whose samples did not match either.
A direct test has the same outcome: the lost chunk holds a value that was replaced later, and the peer supplies only the new one.

Such a peer has everything that went into the segment. The edits that it lacks do no harm, since their tombstones and replacements hide what it supplies, as they hid what was lost. So the question is how far back in the log the store still has all those tombstones and replacements.

| Trust a peer from | Result |
|---|---|
| The store's last seal | Safe, but waits beside a good copy. |
| The segment's `Deleted` and `Replaced`, which say where its merge began | Brings deleted samples back. A deletion during the merge that falls between the inputs' times leaves no tombstone, and the output spans it. |
| **Also `Since`, the durable index when the segment joined the store** | Chosen. A segment of an earlier release gets the index at which the store opens. |

Both rejected rules are now mutants. The store's model test mends from a peer that is exactly as far behind as it may be, and passed 300 histories with sound disks and 300 with failing ones.

## Wrong guesses

- The first version took a peer of the second release only where its samples matched, since it does not say how far it has applied. Its commit index is a bound that serves as well.
- That version also sent a position's key as an object of labels, which the second release refuses. No simulated peer noticed, since both ends had the new code. The rolling upgrade with real binaries did.
- At first a store that a mend had put ahead of its log lent no snapshot either. The simulation found a shard whose only other voter needed that copy, so `Mended` now travels with it.
- A test of the first fault passed on the old code. With no delay in the network, each follower was mended before the replacement came.
