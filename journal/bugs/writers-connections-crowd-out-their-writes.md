# On a full server, writers' connections crowd out their writes

**Class:** promise. **State:** fixed.

**Found by** a model that tried [another fix](a-write-waited-for-its-own-body.md) with more writers.

**How it showed.** Fifty slow readers had filled a root of 64 MiB. Twenty writers sent 2,000 series a request, and 46 of 50 writes got 503 after 5 s. Before that fix it was 46 of 49. Eight writers got none.

**Cause.** A writer that finds no slot pays for its connection with Work memory. Those connections may take half of that class's limit, 12 MB, but the readers had left only 4.4 MB, and a write needed 2.1 MB.
With 100 writers, under 0.2 MB was free at times. Even one such connection keeps the class from being empty, so a write must also leave the queue's headroom of 2.6 MB.

**Fix.** A connection gets Work memory (`ParkConnection`) only if it leaves the headroom and a writer's largest claim of the last 10 s, out of what the streams leave. Connections no longer count as running work, so a write may use the headroom beside them.

On that root, with fifty slow readers, one run of 10 s each on a busy machine:

| Senders, and series a request | Saved before | Saved after |
|---|---|---|
| 20, 2,000 | 3 of 42 | 989 of 989 |
| 100, 10 | 28 of 425 | 7,875 of 7,875 |
| 20, 5,000 | 0 of 41 | 749 of 756 |

The cost: writers that get no connection wait in the slots and the backlog, and a query that comes behind them waits too. Beside 20 senders that took 3 s for each body, or whose writes could not fit, queries waited up to 2.7 s, where before nearly all got 429.
On a root with 25 readers and 40 such slow senders, that wait is new, and showed in one run of three; there, half of the writes used to fail. And writes that now run take memory from small queries: beside the 20 senders of 5,000 series, between 2% and 34% of those got 429 in four runs, and 99% before.
A herd of large writes can still [lose its first 5 s](a-sudden-herd-keeps-its-large-writes-out.md). Of the writes of 20 slow senders, 30% to 40% still got 503, where 90% did. A mix of 84 senders with bodies of up to 2 MB still got mostly 503 beside 25 readers, as before.
One large write also costs connections for 10 s. Beside a write of 8,000 series every 5 s, 18 senders that took 1.2 s for each body got 503 for 14 of 125 and 22 of 121 writes. Before, none did, but they waited up to 5.7 s and saved only 72.

**A regression.** At first the ledger remembered every claim of Work, also that of a query's parser, which may be nearly the whole class. A model that retested the fix found it.
On an idle root of 64 MiB, for 10 s after a query with a pattern of 8,000 alternatives had ended, 6 of 50 slow senders got 503, with a message that blamed "earlier requests".
Now only writers' claims are remembered, and 50 of 50 are saved. A connection that is refused for the sake of the writes is told so.

What did worse:

- No connections at all on a full root: of 12 slow senders, a third of the writes got 503, against none.
- Remembering the largest claim for a minute, and counting bodies against connections too: queries waited behind slow senders long after one large write.
- Giving up the headroom while a bulk write runs: 13% of small queries got 429, against 3%. There connections still count as running, since the bulk write will make room.

**Since then,** [pools](../pools-in-place-of-classes.md) have replaced this fix, and with it the 10 s for which a large write cost connections.

**Test.** `TestASuddenHerdLeavesRoomForALargeWriteOnAFullServer` and `TestALargeWriteThatHasEndedCostsSlowSendersNoConnections` in `internal/httpapi/gate`.
