# On a full server, a sudden herd keeps its own large writes out

**Class:** promise. **State:** fixed.

**Found by** a model that fixed [how writers' connections crowd out their writes](writers-connections-crowd-out-their-writes.md).

**How it showed.** In a test, slow readers leave 4.5 MB of a root of 64 MiB, and a hundred writers connect at once. A write that needs 4 MiB then finds no room, though it would fit alone.

**Cause.** Connections leave the headroom of 2.6 MB, and room for the largest claim of the last 10 s. But a herd's connections come before its claims, and cannot be taken back.
So its writes wait their 5 s and get 503. The retries find room, since the ledger knows their size by then.

**Fix.** Connections and saving are separate [pools](../pools-in-place-of-classes.md), and the largest ordinary write fits the bytes that only saving can take. An earlier trial, which left that room within one class, had refused a third of the writes of 12 slow senders.

**Test.** `TestASuddenHerdLeavesRoomForALargeWriteOnAFullServer` in `internal/httpapi/gate`.
