# Tokens that can be revoked

## The problem

A model that tried release fd531f7c as an operator found three global tokens, in a file that nodes read at their start. A leaked one still worked on a leaf after both roots had restarted, and would until all 2,841 nodes had. A correction needed the token that can delete everything. And 4,416 series became 1,004,416 in 6 s, with no limit and no record of the sender.

Two demands pull apart. A revoked token must be refused everywhere, also by a server that missed the news. But a good token must never get 401, since Prometheus then drops its samples. It retries a 503.

## Where tokens live

| Option | Verdict |
|---|---|
| More lines in `grants`, and SIGHUP | Built too, but not enough: it takes a copy to every machine, and one that was down returns with the old file. |
| In the layout, which already spreads to all nodes | Rejected on paper. A node may act on an old layout, and a higher revision replaces a lower one. Both would revive a token. |
| In the map, as a set that is only ever united | Chosen. A revoked token stays in the set, so copies need no order. |

Storage nodes save the set, and send its digest with each request to the map. If the map lacks something, they give it back. A rebuild first asks every node. So a map that was put back to a copy, or rebuilt from one old placer, regains its revocations. There is a gap: if *all* placers are put back and all query servers restart, the old set holds until another storage node next asks the map, as each does at its start. That is beyond the map's one bad disk.

Revocations are never dropped, hence the limit of 2,000 tokens in a cluster's life.

## When a server believes what it knows

It reads a quorum of the placers each second while named tokens come, and never otherwise. The read writes nothing, and the placers send the map only if it has changed.

- **One short lease** would be simplest, and `revoke` could wait it out. But each hiccup of the map would then fail queries.
- **One long lease** would let a server that thaws take the token until its next read.
- **Chosen: both.** After 3 s a server asks before it takes a token. If that read fails, it goes on for 30 s from the last good one, and then answers 503. A map that is down for longer has usually lost shards too.

An unknown token gets 401 only after a read that began after the request came. Named secrets have a prefix, so any other wrong token gets 401 at once, as before, also in a cluster that is half upgraded and has no map.

A request never waits for a map that has just failed. The guard comes before the gate's shares of connections, so waiting senders would fill the slots that the operator's repair needs.

`revoke` takes a refused connection for a server that is down. A firewall that rejects looks the same, and that server is not named; its lease still ends. The placers could record who has read lately, but would then name every server that has just been stopped.

## Counting new series

A set or sketch of series for each token would cost every write, and would call every series new after a root's restart. But a leader already asks for the keys of the series that it lacks. The root counts there, and takes back the items beyond the limit. Three things were not obvious:

- A backfill sends keys unasked, to save a round trip. Named tokens give that up. Those of `grants` keep it, and such series are not counted.
- A sender that retries during an outage would be charged each time, reach its limit, and drop its samples. So a charge is given back unless the series may have been saved.
- A new leader whose store was behind its log asked for the key of a series that had been saved, and a sender at its limit had that sample refused. Two tests with slow links and slow syncs passed; it took followers that wait for a seal. A leader now asks only once it has applied what it inherited.

The hour is 61 buckets of a minute. A token bucket would allow twice the limit in its first hour, and then let a flood trickle in for ever.

## Large queries

Nobody knows beforehand that a query is large. Counting it once it has grown would end it in mid-stream, and counting only `/api/v1/export` would miss PromQL. So each query takes a place if one is free, and is otherwise tried as a small one, as admission does for memory. A command sends one id with all its requests; otherwise the lanes of one export would refuse each other.

## Cardinality

Sketches would bound the memory, but give wrong figures. The root instead counts exactly, and prunes only the label with the largest table. For that label it counts the tree's sorted list of values, and reads the series again if a pruned count could reach a list. Five million generated series of 8 labels took 5.2 s on a shared machine, and the root's peak was 114 MiB. At that rate 1.5 billion take 26 minutes. Counting from postings on the storage nodes would be far quicker, but needs a new kind of record that two replicas confirm. It was not built.

## What it costs

`sluice-bench` on 32 quiet cores, with TLS, two shards and one root, and data in memory. The commits ran in turn. The named token had both limits. Each cell is a range, of six runs before and three after.

| | Before | Token of `grants` | Named token |
|---|---|---|---|
| One device's hour, 64 clients, queries a second | 4,024 to 4,854 | 4,256 to 4,418 | 4,185 to 4,604 |
| The same from one client, median ms | 1.92 to 2.38 | 2.48 to 2.54 | 2.12 to 2.50 |
| Live writes of 400,000 series, million samples a second | 4.6 to 6.1 | 5.5 to 5.7 | 5.4 to 5.9 |
| Their first minute, million new series a second | 0.45 to 0.58 | 0.50 to 0.55 | 0.53 to 0.54 |
| A lone write, median ms | 2.7 to 3.7 | 3.1 to 3.3 | 2.9 to 3.2 |
| A day's backfill of 40,000 new series, million samples a second | 28.5 to 34.7 | 30.7 to 33.0 | 27.7 to 31.8 |

The second row looked slower, and six more runs each on four cores did not settle it (1.28 to 1.77 ms before, 1.12 to 1.96 after). So three clusters ran side by side on those cores, and one client sent each a tiny instant query in random turn, 3,000 times. In four such rounds the medians were 1.17 to 1.46 ms before, 1.08 to 1.32 with `grants`, and 1.09 to 1.34 with a named token. The new build was the quicker in every round, for no known reason, and a named token cost 11 to 27 µs more than one of `grants`.

The backfill's median is 8% lower with a named token, which sends those samples twice.
