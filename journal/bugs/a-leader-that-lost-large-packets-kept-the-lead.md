# A leader that lost large packets kept the lead

**Class:** hang. **State:** fixed.

**Found by** a model that checked clients' histories under faults.

**How it showed.** Packets of over 1,500 bytes to the leader were lost, as when one machine lacks jumbo frames. No write was saved for 9.3 to 9.8 s, and all three replicas said `ready`.

**Cause.** It takes both followers to depose a leader. One noticed, since a relayed write had jammed its link. The other checked with a ping of 10 bytes, which came straight back.

**Fix.** A follower pads its pings to 16 KiB once the other has asked it for a pre-vote. The longest wait was then 1.4 to 1.6 s. Padding whenever nothing has been committed would also do, but would add load to every overloaded shard.

**Test.** `TestALeaderThatLosesLargePacketsIsReplaced` in `internal/storage/replica`.
