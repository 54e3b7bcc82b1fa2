# Telling a slow node from a busy one

## The problem

A replica at a tenth of its speed answers every probe and still sets the pace of the whole export. But some input always sets the pace: on
a small tree, a healthy data replica is waited for 90% of the time.

## Options

- **Compare siblings.** A leaf with one shard has none, and the witness does different work.
- **A fixed rate.** Rates range over three orders of magnitude with the selector, the cache and the machine.
- **Try the spare.** It needs no model of what is normal, and at a leaf it costs about one frame. Chosen.

An input that held up the merge for a third of two periods of 100 ms gets a trial. The rate that a fruitless trial failed to beat is not
questioned again until it drops by a third (by two thirds for a subtree, whose trial costs more), so a bottleneck that is merely natural costs one trial. A spare that is slower gives the stream back.

Each frame says how long its sender waited for its own inputs, so a parent can tell a slow leaf from a leaf with a slow replica.

## Wrong guesses

- **"A node that is waiting is innocent."** On real machines, one was limited to 80 Mbit/s. Its leaves truthfully reported that they waited
  for storage, tried every replica, and were never replaced: throughput fell from 300 MB/s to 2, 38 and 93 in the following 2 s intervals. Now a
  subtree that falls to a quarter of its best rate gets a trial too, after two more periods for each tier below it. The dip became 14, 32, 153.
- **"A spare that is three times as fast proves the fault."** Not if the whole merge was held up by another input meanwhile. A node is now
  blamed only if it was waited for three quarters of the time.
- **"A replica that is not in use is harmless."** The fetches for differing series went to whichever replica ranked first, so a slow spare
  cost 18 ms once in 500 series and was never on trial. Fetches now go to the witness.
- **"Never try a suspect."** One run in five took twice as long. Our reading is that its slow replica's only spare had been slow in the run before, and was still remembered.
  A lag of 0.6 s now earns even a suspect a trial, and the worst of six runs then cost 25%.
- **"False alarms cost one frame."** On a saturated machine they cost 6.2% of all reads. With one processor, the goroutine that writes
  frames did not run until four were queued. So a node could be descheduled holding 5 ms of finished work, look silent, and have it all thrown
  away. Yielding after each frame brought that to 0.6%.
- **"A node that sends little is slow."** After a trial, the dropped stream's frames could clog a link for long enough that a healthy node was avoided for 30 s, in one simulated run of 300.
  Blame now needs the whole link to have been slow, and 3,000 runs had none.

## Trials that set off trials

One simulated run in a hundred lost over 10% to a slow leaf, and the trace showed that the slow leaf was gone within 0.2 s. The rest went to healthy nodes. A replica's trial made a dip, the mid took that for a slow leaf,
the new leaf began with a trial of its own, the mid found it slower and went back, and the old leaf began anew. The table has the time against a healthy run: the median and the worst of 100 to 480 runs.

| Rule | Slow replica | Slow leaf | Slow mid |
|---|---|---|---|
| Before | 1.025, 1.10 | 1.036, 1.12 | 1.048, 1.11 |
| A subtree's trial lasts until it has caught up, for up to 0.6 s a tier | | 1.023, 1.06 | |
| And a spare within 10% is kept | 1.017, 1.11 | 1.023, 1.06 | 1.10, 1.11 |
| **And a parent waits one period more for each tier below** | 1.009, 1.02 | 1.015, 1.10 | 1.056, 1.07 |
| And fruitless trials make the next wait longer | 1.009, 1.02 | 1.015, 1.07 | 1.056, 1.11 |

The last row added a rule for no clear gain. Smoothing the rate over two periods did nothing either. No run of about 950 with the chosen rules passed 1.10.
