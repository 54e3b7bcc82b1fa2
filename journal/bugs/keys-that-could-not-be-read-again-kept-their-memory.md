# A write that could not read its keys again kept their memory for good

**Class:** promise. **State:** fixed.

**Found by** a model that tested the latest fixes independently.

**How it showed.** Fifty slow readers had filled a root of 64 MiB with four shards. After 60 writes of known series, a write of 8,000 new ones got 503. Ten seconds after the last client had left, the root still reserved 665,034 bytes.
Work memory was then never empty, so the [exception to the queue's headroom](a-write-waited-for-its-own-body.md) never applied, and a full root refused writes that it had room for, until a restart.
It takes no slow readers: many writers of about 2 MB a request leaked 2 MB. The last release has the bug too.

**Cause.** A request lets its keys go, and reads them again if a shard lacks a series. It stored the reservation for them before that reading, which needs memory of its own and can fail.
If another shard's call then asked for the keys before the request was closed, its reservation replaced the first, which was never released.

**Fix.** The request gets the reservation only together with the keys, and a failed reading releases it. In the same case the root then refused 33 writes, saved 20, and ended with 0 bytes reserved.
Skipping requests that have no items left was considered too. But a saved request has none either, and still needs its keys to name its refusals.

**Test.** `TestKeysThatCannotBeReadAgainKeepNoMemory` in `internal/write`.
