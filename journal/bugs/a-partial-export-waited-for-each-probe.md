# A partial export waited for a dead shard two or three times

**Class:** promise. **State:** fixed.

**Found by** a model that tested [the one cutoff of a result](../one-cutoff-for-a-result.md) independently.

**How it showed.** With `--shard-wait 4s`, an export with steps took 8 or 12 s, where the last release took 4.

**Cause.** Each probe and check of the cutoff waited as long as the export itself.

**Fix.** The client asks for a partial export's cutoff with a wait of 1 s, so that export of 12 s now takes about 6. A shorter wait alone would let a shard that comes back in time deliver unchecked, and lack what it keeps. So the client checks again at the end, without the shards that are missing from the whole result.
On the root, a shard that fails to answer the check is a gap of the read, which does not wait for it again.

The last check has since gone: the cutoff is [checked first](../one-cutoff-for-a-result.md#checking-first).

**Test.** `TestAPartialExportWaitsForAShardOnce` in `internal/dev/e2e/retention`.
