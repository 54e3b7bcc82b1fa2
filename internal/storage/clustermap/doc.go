// Package clustermap defines the cluster's map, and the rules by which it changes. The map is the little that all nodes
// must agree on, and that no single shard can decide. This package has no I/O: package placer stores the map and
// serialises its changes, and package heal decides most of them.
//
// A [Map] has three parts:
//
//   - A [Row] for each shard, with its current history and its mark: the last committed roster that it has reported.
//     A replica that starts compares its disk with the row, to learn whether the shard has gone on without it.
//   - The layout, which says how the running cluster differs from its topology file: which nodes were added, and which
//     hold or are to take each seat. It is the only part that all nodes keep a copy of.
//   - What operators have ordered: drains, holds, lost machines and named tokens.
//
// # Invariants
//
//   - Within one history, a row's mark only rises.
//   - A [Record] begins a new history only if the row still has the revision that its reseed began with. Every record
//     raises that revision. So of two reseeds that race, at most one takes effect.
//   - A row changes its founding only when an operator gives the earlier one up, or a map that has gone back catches up.
//   - The layout's revision rises with every change, so a node can tell the later of two layouts of one line. All changes go
//     through [Map.Relayout], which copies the layout first, since nodes share the earlier one.
//   - A layout of another line never unseats a shard that has gone on in the map's own. See [Map.Merge].
//   - Seats follow marks. The map gives a node a seat only after the shard itself has committed that.
//
// # Example
//
// To replace the dead replica C, the scheduler names the spare D as the shard's learner, by Relayout. When D has caught
// up, the shard's leader commits the roster {A, B, D}, and sends an [Update] with a [Report] of it. [Map.Apply] raises
// the mark, and [Map.FollowMarks] then gives C's seat to D in the layout, which makes C a spare.
package clustermap
