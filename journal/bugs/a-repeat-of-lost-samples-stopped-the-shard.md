# A write that repeats lost samples stopped the shard

**Class:** hang. **State:** fixed.

**Found by** a model that read the journal for admitted limits and reproduced them with real processes.

**How it showed.** One bit had flipped in the same chunk on all three replicas. Other series took writes until a sender repeated that old day once. From then on all 17 writes in 44 s got 503, exports of other series failed,
and so did the deletion that the runbook advises. Only an override ended it.

**Cause.** A write was compared with the saved samples when it was applied. No replica could do that, and every later entry waited behind it.

**Fix.** A leader whose last mend has failed first reads what its damaged segments hold at a write's times. If that fails, the write gets 503 with the cause, and never enters the log. The deletion then works.
A leader without such damage pays one load of a pointer. At first the refusal [failed other senders too](a-refused-repeat-failed-other-senders.md), and [missed some writes](a-write-around-lost-samples-stopped-the-shard.md).

That left a write which was the first to meet the damage. Skipping its entry would have left the stores different, and having the leader read ahead of every write cost 60% of live throughput.
Now [the leader compares every write](../the-leaders-verdict.md) before it is logged. One that meets damage waits for the mend, and fails alone if that fails.
In a shard that is still of version 4, followers compare too.

**Test.** `TestAWriteThatRepeatsLostSamplesFailsAlone` and `TestAWriteThatIsFirstToMeetLostSamplesFailsAlone` in `internal/storage/replica`.
