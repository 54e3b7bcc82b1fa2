# Pools in place of classes

## The problem

The ledger had four classes, and one of them, Work, served writers' connections, their bodies, their saving, calls, parsers and small queries. So a request waited for a class of which it held some. Each deadlock got a fix, until there were ten ways to reserve.
The ledger guessed which bytes would soon be freed, and remembered the largest recent write. Six known issues remained. And since no class owned anything, a flood of queries made a root of 2 GiB refuse every write.

## Options

| Option | Verdict |
|---|---|
| Keep a part of Work for writes | Not built. It ends the flood's harm, and none of the deadlocks. |
| Fixed pools, where writers borrow nothing | Built, in "Try pools for writers that borrow nothing". A task needs 17 of the smallest ledger's 31 MiB, which leaves saving about 4. Live writes lost a quarter. |
| **Pools that own a little, and share the rest** | It needs one more rule, for who gets the common bytes: the emptiest pool that waits. |

Left are `Reserve`, `Await`, its form `Try` for callers that cannot wait, and `Charge` for bytes that exist already. A cache reserves in Elastic, and shrinks when `Crowded` closes.

## Figures

Old and new in turn, on four cores of a machine whose other cores were busy:

| | Before | Pools | Fixed pools |
|---|---|---|---|
| Live writes through one server of 64 MiB, million samples a second | 2.10, 2.74, 2.04 | 1.98, 2.72, 2.43 | 1.77, 2.04, 1.59 |
| Backfill through four servers of 2 GiB | 13.5, 12.4, 12.7 | 16.8, 12.2, 13.0 | |
| A query for ten series, median in ms | 3.0, 2.7, 3.0 | 2.1, 3.0, 2.9 | |
| An in-cluster export of 120,000 generated series on 48 shards, seconds | 1.59, 1.53, 1.50 | 1.31, 1.61, 1.51 | |
| Slow readers admitted of 1,000, and the root's peak | all, 472 MiB | all, 441 MiB | |

## What went wrong

- We wrote that no wait could deadlock, and the first random test found one. Forms that wait for Large hold common bytes, which a claim for nearly all of Large needs. The promise holds only for claims within a pool's own bytes. The others have time limits.
- The keys that a write reads again first went to Calls. But they stay until the write's calls end, so they could keep those calls out. They go to Saving, or else to Overdraft.
- A leaf kept memory for a refused client, and a later query took it in its try as a small one, in about one run of five. A try must now fit the Small pool's own bytes there.
- On a server of 64 MiB, tasks with the longest keys were refused for ever. Their messages kept eight times their size after decoding, which the old ledger had had room for.

## The cost

Large queries have 65% of the smallest ledger, and had 80%. A task there leaves its query's operators 1.5 MB. A parser has 18 MiB, and had 23.
