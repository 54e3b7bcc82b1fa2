# Learning how late answers come

## The problem

A node counted as silent after 120 ms and two round trips. In [the nights on the fleet](where-the-time-goes.md), which had no fault, servers logged 142,372 times that a replica "does not answer", and then avoided it for 30 s.

The logs show how that came about. 82% of the lines came in bursts of over 50 within 20 ms, which is the end of a roll call, and they were spread evenly over all replicas. So no few nodes were sick. Many were late at once, and the roll call's test for overload, a tick without further answers, did not hold.

With sites this costs more than time. A server that avoids its local replica takes the data from another site.

## Options

| Option | Outcome |
|---|---|
| A longer fixed time | Not built. Every frozen node would cost a second, on idle clusters too. |
| Move inputs only if their whole machine is silent | Not built. It fails where many nodes share one machine and some of them freeze, and a machine that stalls is silent as a whole. |
| **Learn the lateness from answers that do come** | Chosen. A link reports the delay of its first sign of life after a dial, a probe, a ping or a cancellation. Silence stretches to twice the delay of the second latest node of the last 5 to 10 s, by 1 s at most. |

An answer now also clears a suspect, unless an answer has cleared it within the last 30 s already.

## Measured

In the tree's simulation, a task reads 64 shards on four machines. Each replica stalls for up to 0.6 s, every 2 s on average.

| | Fixed | Learnt |
|---|---|---|
| Inputs moved in the first export; in five more | 22; 96 | 9; 7 |
| Suspects at the end, of 192 | 38 | 0 |
| All six exports | 15.6 s | 17.3 s |
| What a lost machine then adds | 1.3 s | 1.5 to 1.8 s |

**The simulation is slower with the change,** since a switch costs nothing there but a round trip. The gain that we expect on a fleet is the CPU of the streams and handshakes that are no longer opened. **That is not measured.**
One machine did not show the problem at all: 48 shards on four crowded cores raced 8 spares in three exports before the change and 1 after it, and moved no input.

On an idle cluster nothing changes, since delays under 60 ms give no allowance.

## What went wrong on the way

- At first every delay counted. A busy link's queue of 40 ms then slowed the detection of a frozen leaf beyond the limit of an old test. Only what exceeds the fixed time counts now.
- The allowance was paid twice, by the first silent input and by the roll call that it starts. With a cap of 1.5 s, a lost machine cost 4 s. A late input now has the others on its machine probed at once, and the cap is 1 s.
- On real processes, silent replicas were then found one at a time, every 0.5 s. The time for "stuck" had become shorter than that for "silent", and a stuck node starts no roll call. Both stretch now.

## What stands in the way

A server must see late answers before it allows for them, so the first second of a night still has some false alarms. Trials of slow nodes are unchanged, and [still blame a sound one](bugs/small-frames-overfill-a-slow-link.md) now and then.
