# Beside a cut link, the wait for shards multiplies

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** The link between two of three sites was cut, and a machine with four replicas died in the third. With `shard_wait=3s`, an export took 45 s with `allow_partial`, and 14 s with `allow_unconfirmed`. With the default wait, a plain one got its 503 after 83 s.

**Cause.** Each reader has its own wait for two replicas that agree, which begins only when the merge gets to its shard. So shards do not share it, as missing ones do. At the ends of the link it is repeated: by the detour, by the replicas, by the other root, and by the replicas again.

**Fix.** None yet.

**Test.** `TestShardsWhoseReplicasDisagreeShareOneWait` in `internal/dev/treesim`, expected to fail. It shows the waits in turn, and not their repeats.
