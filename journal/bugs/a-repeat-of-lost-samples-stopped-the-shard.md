# A write that repeats lost samples stopped the shard

**Class:** hang. **State:** fixed where the damage is known; open where that write is the first to meet it.

**Found by** a model that read the journal for admitted limits and reproduced them with real processes.

**How it showed.** One bit had flipped in the same chunk on all three replicas. Other series took writes until a sender repeated that old day once. From then on all 17 writes in 44 s got 503, exports of other series failed,
and so did the deletion that the runbook advises. Only an override ended it.

**Cause.** A write is compared with the saved samples when it is applied. No replica could do that, and every later entry waited behind it.

**Fix.** A leader whose last mend has failed first reads what its damaged segments hold at a write's times. If that fails, the write gets 503 with the cause, and never enters the log. The deletion then works.
A leader without such damage pays one load of a pointer. At first the refusal [failed other senders too](a-refused-repeat-failed-other-senders.md), and [missed some writes](a-write-around-lost-samples-stopped-the-shard.md).

**Still open.** If no replica has met the damage yet, the write is in the log before anybody knows, and the shard waits for an override as before.
Skipping the entry is sound only once all three have said that they cannot apply it, since one that could may have confirmed it. That needs a new entry which appliers look ahead for, and there was no time to build and simulate it.
A second look found a further obstacle: each store has by then applied the entry up to the first item that it cannot read, and that differs with its files. Skipping the rest would leave the three different.
Having the leader read ahead of every write was tried in the store's benchmarks, with 18 MiB on a busy machine, one run each. Live samples fell from 330,000 to 130,000 a second, and a shuffled backfill from 140,000 to 23,000.
What spares the applier those reads belongs to its goroutine. The check would also miss damage that comes between it and the entry, so it was left out.

**Test.** `TestAWriteThatRepeatsLostSamplesFailsAlone` in `internal/storage/replica`, and `TestAWriteThatIsFirstToMeetLostSamplesFailsAlone`, which is marked as expected to fail.
