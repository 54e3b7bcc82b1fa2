Replaced by [A key is written once](a-table-of-series.md): new series are now sealed early, so the first scan can afford to sort them.

# Sorting new series

A minute in which every series is new is written at a third of the usual rate: 0.98 million samples a second against 2.9, for 500,000 series in 2 shards on 8 cores. The three replicas together
spend 6.0 µs on a new series and 1.3 on a known one, and the cores are the limit.

In a storage node's profile, keeping the head in key order takes 29%: the B-tree, sorting each batch, and the labels' signatures. Creating the series and its first sample takes 16%, the log 9%, the collector 8%
and checking the key 6%. On a virtual machine whose memory had never been touched, a third of all time went to fresh pages.

| Tried | Million samples a second | Unchanged, in turn with it |
|---|---|---|
| Writers do not wait for the order. One sorts each 4,096 series, and a scan sorts what is left. | 0.81 (0.66 to 0.90), 1 shard | 0.86 (0.52 to 0.88) |
| The same, and no check of the key | 0.83 (0.77 to 0.93), 1 shard | 0.86 |
| B-tree nodes of degree 12 or 96, not 32 | 0.97, 0.98 | 0.98 (0.97 to 1.05) |
| No order at all, as a bound | 1.53 (1.44 to 1.59) | 0.98 |

We had guessed that writers queued behind the sort. They do, but the cores have other work meanwhile, so nothing was kept.

The last row is what sorting only for the first scan would give. That scan would then stand still for about a microsecond a series, two seconds on a full node, where a parent replaces a
silent input after half a second. A rate for one minute in a series' life is not worth that: a node's 1.9 million series take a few seconds of it.
