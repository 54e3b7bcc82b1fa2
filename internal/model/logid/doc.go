// Package logid has the values that identify a shard's log, and places in it. Replicas keep them on disk and send them
// to each other, and the cluster's map records them, so their JSON is a stored format. The rules that make them are in
// package storage/replica/raft.
//
// From the smallest to the largest:
//
//   - A [Position] is an entry's term and index, as in Raft.
//   - A [Roster] is an entry that names the node in each of the shard's three seats, and at most one seat that does not vote.
//   - A [History] is one line of committed entries. A [Reseed] ends a history that cannot go on, and begins the next from
//     one replica's log. Replicas of different histories do not hear each other, and only the map says which is current.
//   - An [Era] is a range of terms. A reseed that may lose entries begins a new era, beyond any term that an absent
//     replica can have reached.
//   - A [Founding] names one start of the shard from formatted disks. Logs of two foundings never share an entry.
//
// A [Row] is what the map knows of a shard in these terms.
//
// For example, A and B vote while C is away. B dies, and C returns and catches up. A records a reseed, which begins a new
// history with the roster {A, C}. The row now has the old history as an [Ancestor], continued through A's last entry.
// When B returns, the row tells it that all its committed entries are still valid, so it keeps its disk.
package logid
