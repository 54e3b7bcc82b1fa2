Replaced by [Mechanisms that earn their place](mechanisms-that-earn-their-place.md#small-queries-pass-once) in the classes of memory, and in how small queries get ahead. The queues and kept places hold.

# Overload in order of arrival

With all six loads of `internal/dev/e2e/memory` on nodes of 64 MiB, one of 32 writers of 9 MiB, or one of 40 costly queries, could be refused for over two minutes while
its like got through. The test had been loosened to give each crowd one limit of time. Even so, a run on 6 cores took 490 s and failed: an ordinary write never got in.

## The causes

| Cause | Now |
|---|---|
| A write waited 5 s in each of a chain of five allowances, and then started again at the back. | The ledger is the only queue, and a refused request keeps its place. |
| A new query tried `Reserve` first, which passed all that waited. Windows grew into what a write waited for. | A new query passes nobody. Windows shrink for any queue. |
| The coordinator reserved its own memory, at once or not at all, after the write had had its turn. | A turn covers the body, its decoding and its saving. |
| Storage nodes refused calls for memory, and the write failed after 2 s. | Replicas that are only busy are asked for 10 s. |
| Costly selectors were refused by the storage nodes, at once and so in no order. | The root rations a third of the smallest storage ledger, and queues for that. |
| Parsing a long selector was refused at once. | It queues. |

## Keeping a place

| Option | Verdict |
|---|---|
| Wait until served | Not built. The wait for a turn reached 22 s for a write and 80 s for a query, and Prometheus gives up after 30. Each waiter also holds 208 KiB of connection. |
| Wait longer, then refuse | Not built. When the queue is longer than the wait, who is first at the right moment is still a lottery. |
| A ticket in a header | Not built. Prometheus and `curl` would not send it back. |
| Let the root retry what lower tiers refuse | Not built. Admission would have to wait for the first frame, and refusals would no longer be prompt. |
| **Know the request again by its host and content** | A refusal stays prompt, and a place costs a map entry. Two equal requests may swap places, which harms neither. |

Two rules are exceptions to strict order. The first in a queue is waited for 3 s after its refusal, or small claims would take what had been freed for a large one each time that it was away.
And if its class holds nothing, the first lets others pass: then it waits for exports, perhaps for hours, and holding its class up would free nothing.

Ordinary and large writes are two classes, and not one queue in which small ones may pass. With one, two large writes can fill it, and a small one waits for either to end.

## What went wrong on the way

- With places kept, one write of 1 MiB still took 84 s. Its series came in several runs, so it was sorted, and charged 80 bytes a sample as if each were a repeat. That passed what its turn had
  reserved, and it failed at once, again and again. Repeats are now counted, and a write that needs more than its turn waits for it. The same load's longest wait fell to 8 s.
- A body that could not be read ahead at once was first treated as large. Ordinary writes then stood behind the flood: 712 to 868 refusals in 345 requests. They now queue for that memory too, and met 2 to 115.
- Streams from above at first gave way to queues, as new queries do. A storage node then refused a ten-series query 8 KB whenever a scan waited.
- A list of 5,000 names was refused for 68 s. A background repair (5.5 MB), its selector (5.2) and its scan (2.1) passed a storage node's ledger by 1%, and the selector held what the repair's
  peers needed. Storage ledgers have 3 MiB more.

`sluice-check` then showed from outside that refused queries lost their places. The tests had asked the ledger, and not a whole server.

| What was wrong | Now |
|---|---|
| A query was known without its times, so that a dashboard's refresh would inherit a place. So did a newcomer with the same selector, and the retry went to the back. | All parameters count. A refresh is a new request. |
| A query stood in no queue during its try as a small one, for up to 1.25 s. Later ones took what was freed meanwhile. | It queues during the try. |
| An `ndjson` export was admitted, and then refused the memory of its first long line, after one or more waits of 10 s. Its retry again asked in two steps, and later ones got in between. | Those waits share 3 s. The place records the need, and the retry claims a full line's 2.5 MiB with its floor, or an eighth of all floors if that is less. |
| With that mended, a retry that had been refused only its floor was admitted beside newcomers, and they all grew their lines piece by piece. | A retry that must wait for a line claims a full one, and gives back the excess after its first line. |
| A retry used up its place, and only a refusal by a queue gave it back. | Any answer with `Retry-After` does, once the request has been read. |

Two limits remain. An export that has not yet met its long line is admitted without it, so one admitted beside it can still be quicker to take memory that is free.
Claiming a full line for every retry would multiply what a refused `ndjson` export waits for. And when stalled readers hold all connection slots and all floors, a waiter cannot pay for its connection, so there is no queue.

## Results

`go test ./internal/dev/e2e/memory -v -full -run Together`, one run each, on a machine whose disk and cores were shared with other work. The longest wait of any request, refusals included, in seconds:

| Load | 2 cores | 6 cores | 16 cores |
|---|---|---|---|
| One long series | 7.8 | 2.9 | 4.2 |
| Many short series | 7.6 | 3.0 | 4.2 |
| Large label sets | 8.2 | 4.1 | 4.2 |
| 32 writers of 9 MiB | 17 | 5.5 | 7.0 |
| Broad expressions, and 40 costly queries at once | 80 | 43 | 49 |
| A small write (median) | 3.4 (0.006) | 0.6 (0.002) | 1.1 (0.002) |
| A small query (median) | 6.4 (0.43) | 3.5 (0.30) | 9.8 (0.26) |

The costly queries wait for all before them, since only a few fit at a time. A small query was not quick here, and often took 2 s or more to its end. Storage nodes were seen to refuse it a scan's memory,
which other scans and repair held. Both waits fell once [scans took turns](scans-take-turns.md).

Writes did not get measurably slower. `sluice-bench write` on 4 shared cores, before and after in turn, in millions of samples a second:

| | Before | After |
|---|---|---|
| Backfill | 16.6, 18.3, 15.9 | 15.1, 19.1, 15.9 |
| Live | 1.07, 1.38, 1.01 | 1.05, 1.17, 1.06 |
| Backfill, query servers of 64 MiB | 13.3, 19.0, 14.1 | 14.6, 14.2, 15.2 |
| Live, query servers of 64 MiB | 0.86, 1.06, 0.94 | 1.07, 0.93, 0.92 |
