// Package split is a parent shard's side of a split. Package heir is the side of the new shard's three nodes, its heirs.
//
// A [Source] on any replica of the parent gives the heirs a snapshot of its store, and then the committed entries.
// The [Cutter] on the leader waits until all three heirs hold the whole log. It then appends the cut, an entry that
// deletes the new shard's series from the parent, and has the map record the new shard.
//
// Invariants:
//
//   - The cut directly follows an entry that all three heirs hold durably, so no write falls between the two shards.
//   - No heir is given the cut as an entry, since applying it would delete the very half that the heir keeps.
//   - Neither the map nor an heir hears of a cut until two voters know that it is committed.
//   - A store that lacks a cut which the map has serves nobody. See [CheckModulus].
//
// For example, shard 0 of 2 holds the series whose hash is 0 modulo 2. Its heirs copy it up to entry 700, the leader
// pauses its rounds, and appends the cut as entry 701. Shard 0 then holds 0 modulo 4, and shard 2 begins its log at
// index 701 with 2 modulo 4.
package split
