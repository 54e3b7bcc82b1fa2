# A root ran out of memory after a site was lost

**Class:** crash. **State:** fixed.

**Found by** [a run at full size](../where-the-time-goes.md), once, on commit d4399d25. Release 94bc2de8 was not tried.

**How it showed.** A root of 2 GiB took 2 million samples a second from 1,500 connections, for 800 shards. It was also the root of an in-cluster night with 64 tasks. The lead site was then cut off.
The root's writes stopped after 21 s, when it got no answer from the leader of one shard, which had just changed. Small queries still went through it. Ten seconds after its first 503, no replica of another shard answered it either.
The kernel killed it 47 s after the cut, with 2.07 GB of anonymous memory. The seven other roots that were left took the same writes, had no job, and refused nothing.

No saved write was lost that we know of, but nothing was read back. The promise that a query server keeps to its budget is broken.

**Cause.** The likeliest is the sweep that ends a silent worker's streams. Only a job's root sweeps, and it had cancelled 45 tasks. Each call that is not answered within 250 ms leads to several more on the tier below, and on an overloaded root all are late.
In one process, with no node answering, one sweep of this tree held 163,000 goroutines and 796 MiB that nothing had reserved, and 32 sweeps may begin at once. 94bc2de8 has the same recursion, with fewer spares.
We have no heap profile or log line to show that sweeps ran on the fleet.

**Fix.** All such calls together may take a sixteenth of the server's memory, and one sweep now holds 132 MiB with its links. Further calls are dropped, so the streams of a worker that is really frozen can then last until its links break, after 8 s.
In case the cause was another, a query server now also [sheds load near its cap](../memory-from-first-byte-to-last.md), whatever holds the memory. It can refuse and end requests, but not work that no request owns. That has not been run at full size.

**Test.** `TestASweepThatNobodyAnswersHoldsLittleMemory` in `internal/query`. [One later run](../a-storm-on-24-machines.md) repeated the case with the same tree, 800 shards and 1,500 connections, but with 1 million samples a second and 8 workers' machines. Writes stalled there too, and the root peaked at 1.45 GB. That supports the cause, and does not prove it.
