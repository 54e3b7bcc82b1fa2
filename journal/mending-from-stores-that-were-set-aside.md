# Mending from stores that were set aside

## The problem

A store whose manifest cannot be read moves to `damaged`, and its replica copies a peer. If the read error passes, and the peer's store has damage, [the only sound copy lies unused](bugs/stores-that-were-set-aside-mend-no-peer.md), and an override drops samples that a disk still holds.

## The options

Only the last was built, so the others have reasons and no numbers.

| Option | Outcome |
|---|---|
| Take the store back whenever it can be read again | The live store may have gone on, and the log may no longer reach the old one. |
| Let only the replica's own mend read it | Enough for one flipped bit. But a mend rewrites a whole file or nothing, so one chunk that is lost everywhere would keep the rest from the seed of an override. |
| Let a replica fall back on it while it answers a peer | The asker could not tell the two stores apart, and so could not ask an old one on other terms than the live one. |
| **List such stores, and ask each as a peer of its own** | Chosen. The rules for a peer that is behind apply unchanged. |

## How it works

A mend that the live peers cannot complete lists the stores in `damaged` on all three replicas, and tries again with them. The seed of an override asks them from the start, and gives nothing up while a replica has not answered for its list. A replica of release cb4f9845 lists none.

Such a store is opened without its lock, and nothing in its folder is removed or rewritten. It stays open for ten seconds, since a mend may ask for each chunk by itself.

It may hold what a rollback or an override has given up. So it counts as a peer only if it names the replica's history, its branch and its entries lie on the committed log, and it has missed no loss. When a replica joins a history that continues all of the store's entries, it gives the store that name too. Any other store supplies only exact copies, which the damaged file's own count and sum prove.

## What it costs

Nothing until a mend fails. Then each attempt makes one more call to each peer, and is repeated once if there are such stores. An open one holds its manifest in memory.

## What it does not cover

A store whose manifest stays unreadable supplies nothing, and neither do those in `overridden`. A store that has missed a deletion or a replacement supplies only exact copies of a file that the edit has since changed.
