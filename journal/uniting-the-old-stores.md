# Uniting the old stores

In format 1 a saved sample is on any two replicas: x may be on A and B, y on B and C, and z on A and C. The log needs three stores that are
equal, down to their series' numbers. The replicas are on different machines, so no offline tool sees all three disks.

| Option | |
|---|---|
| Export with the old release, and import with the new | Needs a second cluster, and a contested sample stops the export. |
| Write the union through the new log | The replica would need a state in which it takes writes and refuses reads. That code would stay for good, to serve one upgrade. |
| Each replica unites all three by itself | Six copies cross the network. If a disk is lost midway, two replicas can end with different stores at the same index, and no rule repairs that. |
| One replica converts, and the others refill as lost disks | For a while there would be only one copy. And a shard with two lost disks has to wait for an operator. |
| One replica unites, the others copy, and all switch together | Chosen. Four copies cross the network, in two passes. The log knows nothing of it. |

The old stores are only read, and are retired by one rename once every replica that contributed has the new store. So there is no progress to record: a crash
starts the unfinished store again. The price is room for a second copy, and lost time after a crash.

Three schedules shaped the rules, all found by reasoning:

- **A way back.** A has staged a store, the operator returns to the old release for a day, and upgrades again. That store lacks the day. So it
  records what its sources knew of each other's restarts, and is void once they know more.
- **A stale store.** The same, but A was fenced meanwhile, and returns after B and C have finished. It must not switch to its own store, which
  has the same index as theirs. So a store has a random name, and a replica switches only to the one that a peer has switched to.
- **A blank peer.** A node on an empty disk runs the new format at once, and must not pass for one that has finished, or its peers would drop
  their data. A peer counts as upgraded only if it has applied something.

The old logs are sorted through scratch files. A log holds up to 13 million samples, which the old head kept compressed, and which would not
fit a 64 MiB node once decoded.

The tests use disks that the old binary wrote, in scripted schedules with frozen and wiped replicas. For that it is built with a lower limit on its
logs, so that a disk of only 40 KB has segments, logs and replaced votes.

A test that cuts the power at each sync found the one bug in the switch. The new store was first built in a subfolder, and a cut between the
syncs of the two folders lost it in the simulated file system. Now every rename stays within one folder.

## What a shard needs

| The old disks | The upgrade |
|---|---|
| Differ | Keeps every sample that any of them has. Of different values, it keeps the one that two hold. |
| One is empty, old or damaged, or appears after the others have finished | Takes the other two, and refills the third. |
| One node is down, even if it was fenced | Waits for it. |
| Two are empty, old or damaged | Waits, and changes nothing, until one is restored or an operator overrides. |
| Have different retention cutoffs | Keeps all the time that at least two of them still hold. |

Sorting a log of 100,000 series takes 0.6 times its size on disk with 2 GiB of memory, 3.6 times with 256 MiB, and 8.5 times with 64 MiB.

## The old binary on a new disk

We had assumed that the first release would refuse a converted disk, since it checks the manifest's version. Running it showed otherwise. It verifies a checksum over the whole file first,
and the new manifest, which is two checksummed copies, failed that. So one start of the old binary moved all three stores to `damaged`, and the new binary then found three bad disks and waited.
The manifest now ends with a checksum over both copies. The first release reads the version, and exits with the disk untouched.

## Speed

The cluster is stopped meanwhile, so the time counts. These are one shard with 2 GiB nodes, written by the released binary, on a shared
32-core machine. Each export had the same trailer before and after.

| Version | Data | From start to ready |
|---|---|---|
| The peers load the union again, from a scan | 576 million samples, 915 MB | 53 s, of which the copies took 18 (one run, heavy load) |
| They copy its files, and verify them | the same | 39 s, of which the copies took 7 (one run, heavy load) |
| The same | 432 million samples, 685 MB | 23.4, 24.2 and 25.5 s |
| The three old stores are read ahead, at once | the same, run alternately | 11.4, 9.3 and 13.4 s |

We expected decoding to be the cost. A profile showed the uniting replica busy for only 31% of the time: it asked its three sources for one page after another.
With the first version, 1.8 million series written a minute at a time took 72 s and 350 MB of memory, and 48,000 series under a cap of 64 MiB took 10 s and 38 MB.
