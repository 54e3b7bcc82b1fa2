# Simulating the tree

## The problem

Switching, credit and parking interact, and their faults need a rare order of events. Real processes give a few schedules a minute.

## Options

- **Pure state machines** driven by one loop replay exactly. But the merge would have to be written inside out, with a "pending" state in every source,
  and the links and goroutines around it would go untested.
- **The real code in `testing/synctest`**, on an in-memory network. Blocking code stays blocking, and a 15 s wait takes no time. Chosen.

A seed fixes the shape, the data, the query, the replicas chosen and the time of every fault. It does not fix the order of goroutines that
are ready at the same virtual instant, so a replay is the same schedule but not always the same interleaving. 2,000 schedules take about 70 CPU-seconds.

A frozen node is simulated by holding its traffic. Its timers keep running, which is harsher than SIGSTOP: it blames its children meanwhile.

## What it found

Its first run failed 29 of 300 schedules, with duplicates. A pump that parked its source kept the record in hand, but reopened the source at the cursor of the
last frame sent, so that record came twice. Leaves hid this for storage, since they skip what their cursor covers; only a stalled client showed it. The
scenario tests then found the two faults of blame and cancellation in [switching](switching-where-the-merge-runs-dry.md).

It did not find the handshake fault in [the links](own-frames-on-shared-links.md), because simulated links are too slow to get a second connection.
