// Package admission decides when a query may run on a query server, and with how much memory.
//
// A client's query passes a [Queue] on the server that the client has asked, usually a root. There it waits, in this
// order, for a place in its token's quota, for a share of the cluster's cores, for room to compile its selectors on the
// storage nodes, and for its floor: the memory with which it can always advance. A stream that another query server
// opens passes [Guests] instead, which answers at once.
//
// The package keeps three invariants:
//
//   - Only the first server queues a query. Lower tiers admit or refuse it at once. There it waits only for the
//     memory of its groups, and only behind older queries; see [Tables].
//   - A query that waits keeps its place, so later ones cannot take what is freed for it.
//   - A small query does not wait behind large ones. Nobody knows a query's size beforehand, so a query that would have
//     to wait is first tried on memory that is kept for small ones. If it ends there, that is its result.
//
// Say 200 exports arrive together, and then a dashboard's query. Three exports take the bulk start slots.
// Each of the other queries is sampled on one shard of 800, which wakes 4 nodes and not 2,040. An export
// fills the sample's window within milliseconds, so it is bulk and queues. The dashboard's sample ends, so
// it starts in an interactive slot. If the exports also hold all Large memory, it runs on Small memory,
// provided that it ends within [SmallBytes] and [SmallTime]. If it does not, it waits on in the queue for a floor.
//
// The package runs no query itself. Package query passes it functions that do.
package admission
