# Switching where the merge runs dry

## The problem

A merge needs every input's next key, so one dead or frozen node stops everything above it. The known systems either wait it out (a 5 s
SIGSTOP gave a 5.0 s pause in Thanos and 4.9 s in Mimir) or fail the query. The target was 250 ms at the 99th percentile, on a machine
whose cores are all busy, where a healthy process can also go unscheduled for that long.

## Options

1. **A supervisor for each stream**, with heartbeats, that replaces an input while its window is still full. It hides the most. But the
   window then holds frames of two nodes, so a leaf needs the origin of every frame to rule out a replica confirming itself, and a false
   alarm throws a full window away. It also ticks on 2,040 edges all the time, at 0.1 ms a wake-up. Not built.
2. **Replace on a timeout, in the wait.** Simple, but under overload every node times out, each replacement starts cold, and nothing is
   ever delivered. Not built, for that reason.
3. **Race, in the wait.** When the merge is blocked on an input, that input's buffer is empty, so its cursor is all its state. Open a spare
   there, and keep whichever node delivers first. Chosen.

With 3, a stream is one goroutine with blocking code, and it waits for one input at a time. So one spare window in the floor is enough,
and no timer runs while data flows. The windows of the tiers above hide most of the wait: with storage nodes stopped for 5 s on a saturated
8-core machine (200 shards), the median pause was 44 ms although detection takes 120 ms.

## What it got wrong at first

- **Failures come by the machine.** With a quarter of the nodes cut off, each server waited out each child's silence in turn, and
  recovery took 2 s. Now the first silence probes all other children, and a wait counts from the unanswered probe.
- **The spare may be frozen too.** With three of four leaves stopped at once, a pause reached 417 ms: a timeout for each. Now the spares are pinged
  as soon as a probe goes unanswered, and one that answered goes first. The same test then gave 149 ms.
- **A slow link looked silent.** Signs of life were whole messages, and a 1 MiB frame on a 1 MB/s link takes a second. The simulation
  blamed a healthy node once in 30 runs. Now each 16 KiB counts. A byte a second still does not.
- **Cancelling past a dead server.** A refused connection was taken to mean that the server's children had seen it die. When the whole machine
  is gone, they have not. Any failure now sends the cancellation a tier further down.
- **Ticks of 20 ms** were twice as many wake-ups as needed for the same deadline.

Waits are counted in ticks and not read off the clock, so a server that was itself stopped wakes up blaming nobody.
