# One stuck shard holds up a growth

**Class:** hang. **State:** open.

**Found by** a model that listed what the manual and the journal admit.

**How it showed.** By reading. While one shard cannot be split, no later one is. The growth cannot be called off, and with an archive `backup --keep` removes nothing meanwhile.

**Cause.** Shards [split in turn](../splitting-a-shard.md), since their count alone says where a series is. That is part of the formats of stores, requests and backups.

**Fix.** None for the order. One fault stops a split more rarely now: an heir with [a bad disk](healing-judges-a-node-by-its-answers-alone.md) is replaced, [a broken link](one-broken-link-stopped-a-move.md) moves the lead, and [a replaced heir](a-replaced-heir-fits-only-its-old-seat.md) can take any seat. What is left is a shard that is down, or a lack of spares.

Heirs could now resign safely from a growth that is called off. But a lower count cannot be the order for that: a `grow` that still waits repeats its count, and would call off a later, larger growth. It needs a command of its own.

**Test.** `TestAShardThatIsDownHoldsUpNoOtherSplit`, expected to fail.
