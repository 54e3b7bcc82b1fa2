# Tests of cancellation took the replicas' comparison for a query's memory

**Class:** flaky test. **State:** fixed.

**Found by** CI, at a load of about 300 on 32 cores.

**How it showed.** `TestCancellingFreesEveryTierWithinASecond` failed once, at its second query: "a second after the client has left, storage-2-a has sluice_memory_reserved_bytes = 8300". The node had no open stream.
On two cores beside 20 busy loops, the requests of `TestACostlyRegexpIsFreedWithinASecond` failed likewise 2 times of 11, with 2 MiB, which is what a tally or a scrub reserves for its scan.

**Cause.** The query did not hold those bytes. A node reserves 8,192 bytes and the request's length while it serves a call, and a replica's request to tally an empty store makes that 8,300.
Each replica first compares its samples with its peers' at a fixed time after its start. A build that logged every call showed that storage-2-a is asked after 4.2 s, which is about when the test probed after its second query.
The call is brief on a quiet machine, but lasts while the node waits for a core. `IdleWithin` asked each node once, and took any memory for the query's.

**Fix.** `IdleWithin` asks from half of the limit on, until each node has been seen to hold nothing, and asks all again after a second. Then no node may have a stream.
A node may have memory only if it was seen idle before, and must free that too. The limit is still a second.
At first such memory was not timed, and a second reader showed that a node could take 1 MiB again and hold it for a second. It now gets half of the limit. To tell it from a replica's call would take a new gauge.

**Test.** The three tests that use `IdleWithin`. With a build whose replicas compared about once a second and took 20 ms to answer, the first failed 5 times of 8 before the fix, and never in 6 after it.
With builds whose storage nodes freed a cancelled stream's memory late, it failed 3 times of 3 for each of these:
a sleep of 2 s and a busy loop of 2 s, each before and after the stream's end, and a sleep of 1.3 s after it.
