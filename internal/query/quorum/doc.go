// Package quorum reads a shard from two of its three replicas, and yields only what they confirm.
//
// A write is saved once two replicas have it, so the union of any two holds every saved write. One replica sends the
// data. The other, the witness, sends only digests. Each step of a Reader takes the first record beyond its cursor from
// both. Such a record also says that its replica has nothing between the cursor and itself, so the earlier of the two
// records is confirmed by both replicas:
//
//	data:     up 1-9   volts 1-9   watts 1-4
//	witness:  up 1-9               watts 1-9
//
// Here up agrees, and passes undecoded. Next, volts comes before watts, so the witness has no volts. For watts the
// digests differ. The reader fetches that one series from the witness's replica, unites the samples, and yields
// watts 1-4 and watts 5-9.
//
// While the two agree, the witness sends only one hash for each block of digests (blocks.go).
//
// # Invariants
//
//   - Every record is confirmed by two different nodes, each of which counts the other as a voter (pairing.go).
//   - No deleted or replaced sample returns through the union. Each stream opens with the last edit that its replica
//     has applied. One of the first two replicas has every edit that was saved before the query began, and from then
//     on only a replica that has come as far is believed.
//   - A sample that only one of the two has, such as those of volts, passes only if the third replica has it too
//     (tiebreak.go), or if the two come to agree on it (recheck.go). So one replica's damage is never shown.
//   - Of two values for one time, either passes if a replacement is under way. Otherwise only the value that two
//     replicas hold does (conflict.go).
//
// A client may waive all that for a shard that has no quorum. A Survivor then reads one replica (survivor.go).
//
// The package chooses no nodes and does no I/O itself. The query server lends it a Run, which opens each Input and
// moves it to another replica when one fails. The tests are the simulation in dev/treesim.
package quorum
