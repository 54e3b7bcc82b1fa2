// Package recovery brings a replica, or its whole shard, back after a fault. Package raft has the rules that make this
// safe, as a state machine. This package carries them out against the map, the peers and the clock.
//
//   - [MapSync] asks the map for the shard's current history, and reports each committed roster to it.
//   - [StandIn] lets a replica that has returned take the place of a voter that is gone, by a reseed that loses nothing.
//   - [Proof] lets a replica that has restarted do without an absent peer, by what its notaries recall.
//   - [DamagedExtent] says which entries a damaged log or store may hold, so that it is erased only when a peer has them.
//
// Invariants:
//
//   - The Raft node gets the map's answers one at a time, each with the question that was asked.
//   - A replica that has frozen for a reseed thaws only after the map has made sure that the reseed is never recorded.
//   - No refill or mend runs while the Raft node hears of another history.
//
// For example, C is fenced, A and B go on as a pair, C returns and B dies. The pair cannot commit C's addition. So A's
// StandIn freezes A, waits until C has A's whole log, and has the map record a history in which A and C are the pair.
// The MapSync of each replica, B's too once it is back, reads that record, and its replica joins the new history.
package recovery
