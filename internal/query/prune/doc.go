// Package prune finds the few shards that can have a series for a selective query, so that it need not read the others.
//
// Most of what a small query costs on a large cluster is waking every node. So the root gathers the queries that are
// waiting into a round, which asks two replicas of each shard about all of them in one short call. The replicas answer
// from Bloom filters of their labels (package labelfilter). The round goes down the tree, and only the matches come up:
//
//	root      terms of q0 and q1 ↓        ↑ shard 3: q1; shard 9: unknown
//	mid       the same, for 20 shards ↓   ↑ shard 3: q1
//	replicas  of shard 3                  ↑ "q1" and "none", each with its Standing
//
// Here q0 reads shard 9, and q1 reads shards 3 and 9. No server keeps a copy of a filter, so nothing can be stale.
//
// # Invariants
//
//   - A query uses only a round that began after it arrived.
//   - A shard is left out only if two replicas that acknowledge each other both rule it out, after each has applied all
//     that it knows to be committed. A read believes an absence by the same rule, so every saved write still appears.
//   - Anything else makes the shard unknown, and every query reads it: an error, a timeout, a split, an older release,
//     damage, or a loss to warn of. So time only ever makes a query read more shards.
//   - A query whose range begins before the latest retention cutoff also reads a shard that has that cutoff.
//
// Together they give a query the records, the cutoff, the warnings and the gaps of asking every shard.
//
// Every query waits for its round, so no single node may hold that up. Each tier asks a spare beside a child that is
// late, and then avoids that child (ask.go). The tests are the simulation in dev/treesim.
package prune
