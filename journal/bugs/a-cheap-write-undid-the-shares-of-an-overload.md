# One cheap write undid the shares of an overloaded shard

**Class:** promise. **State:** fixed. It was a hole in [the fix for overload](overload-lowers-what-a-shard-confirms.md).

**Found by** a model that tested the write path independently.

**How it showed.** Stores whose reads took 20 ms could compare 1.5 repeated requests a second. One root got 30 a second, and a meter sent ten new samples through each of two roots twice a second.
In a minute 3 to 9 repeats were confirmed, and the other root's meter mostly got 503 after 10 s. Without the first root's meter, about 95 were confirmed.

**Cause.** A queue took its share from its last saved call alone. A call of new samples costs next to nothing, so it lifted the limit, and the next call took the whole backlog and timed out. Having no reply, it taught the queue nothing.

**Fix.** A share still shrinks at once, but grows only by what a call has carried, and at most doubles. It begins at 16 KiB, since senders repeat most when a server has just come back.
An attempt that ends unsaved after 10 s counts as a load of that length. A queue with more than its share does not wait for the pacer, so a share that a pause has shrunk is soon back.

In the same case 86 repeats are now confirmed, and the other root's writes all are, within 2 s. The cost is a few more calls for a server's first large writes, and after a pause of the store.

| Also considered | Why not |
|---|---|
| Let the share grow with time, not with calls | One pause during a small call would leave a shard with tiny calls for many seconds. |
| Let an unused share decay | Every burst would need several calls. It would only shorten the first seconds of an overload. |

**Test.** `TestCheapWritesBetweenCostlyOnesDoNotDefeatTheShares` in `internal/storage/replica`. With 1,000 meters, the old code confirmed 82 and 24 writes a minute, where it now confirms about 235 and 60.
