# An unconfirmed read prefers a given-up disk

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** After an override, the shard and the map lost their quorums, and a replica started on its given-up disk. All 17 reads with `--allow-unconfirmed` took that disk, although a replica of the present history answered too. They showed samples that were given up or deleted, and lacked all writes since the override.

**Cause.** `Survivor.choose` takes the replica that has applied the most, whatever its history. A given-up replica answers such scans even while it knows that its peer has another.

**Fix.** None yet.

**Test.** `TestAnUnconfirmedReadTakesNoGivenUpDisk` in `internal/dev/treesim`, expected to fail.
