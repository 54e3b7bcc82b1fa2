# A job gives up a vanished machine's replicas one by one

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** A worker, and one replica of each of 40 shards, were frozen at once in an export with `--in-cluster`. On idle cores the job took over twice as long as without the fault. With release 94bc2de8 it did not.

**Cause.** The job gives up on those replicas one by one, where they should cost one timeout together. Which change brought that about is not known.

**Fix.** None yet.

**Test.** None yet.
