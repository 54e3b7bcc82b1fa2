// Package placer stores the cluster's map, which package clustermap defines, and serialises all changes to it.
//
// No read or write passes through the map. A replica needs it only to start beside peers that are absent or starting
// too, and to record a reseed. Healing, growth and operators' commands wait while it has no quorum.
//
// # The placers
//
// The map is one value of package register, a Paxos register for members that may come back on an old disk. Its members
// are called placers. They are nodes that also do other work: every node runs a [Placer], and can become one. Other
// packages make a [Request] through a [Client], which finds the placers, or call [Placer.Change] to run a round themselves.
//
// In a large cluster with sites, a client asks a placer of its own site, which forwards requests in batches (forward.go).
//
// The placers call each other every second (tend.go). The first in their order that answers leads. It takes restarted
// placers into a round, so that the register believes them again, and moves the map off nodes that stay silent. There
// are up to six placers, spread over the racks (choose.go). A cluster with sites has up to nine, and each site keeps
// its seats (sites.go).
//
// # Invariants
//
//   - A change that a round has returned is in every later map, as long as only one placer's disk is bad at a time.
//   - No two placers share a machine, unless the whole cluster runs on one.
//   - Only the outcome of a round may be acted on. A value that a placer has merely accepted may never be chosen, so
//     [Placer.Accepted] and [Placer.Look] serve for plans and for display.
//
// A storage node whose disk does not make it a placer may have forgotten that it is or was one. So it asks the map after
// each start, and records the answer before it is ready (witness.go).
//
// If several disks go back in time together, former placers can form a quorum, and the map can fork. Placers that have
// mostly restarted therefore first ask the other nodes for a later map (canvass.go). A fork that is found stops the map
// (fork.go), until an operator chooses a line by [Placer.Rebuild]. That also restores a map that has lost its quorum.
// A node that only has a layout of another line stops nothing, and the map decides what becomes of it (lines.go).
//
// # Example
//
// A replica that starts while one of its peers is dead makes a Request for its shard, with Voids set. The first placer
// batches it with any others, and one round raises the row's revision, which cancels any reseed that is under way.
// The Reply has the row. From that the replica learns whether its disk is of the current history, and how far a log
// must reach before the replica may recover from it.
package placer
