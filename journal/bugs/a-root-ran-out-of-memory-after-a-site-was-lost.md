# A root ran out of memory after a site was lost

**Class:** crash. **State:** open.

**Found by** [a run at full size](../where-the-time-goes.md), once, on commit d4399d25. Release 94bc2de8 was not tried.

**How it showed.** A root of 2 GiB took 2 million samples a second from 1,500 connections, for 800 shards. It was also the root of an in-cluster night with 64 tasks. The lead site was then cut off.
The root's writes stopped after 21 s, when it got no answer from the leader of one shard, which had just changed. Small queries still went through it. Ten seconds after its first 503, no replica of another shard answered it either.
The kernel killed it 47 s after the cut, with 2.07 GB of anonymous memory. The seven other roots that were left took the same writes, had no job, and refused nothing.

No saved write was lost that we know of, but nothing was read back. The promise that a query server keeps to its budget is broken.

**Cause.** Not found.

**Fix.** None yet. Give the nightly job more than one `--server`, so that it can go on through another root.

**Test.** None yet.
