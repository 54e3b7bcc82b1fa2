// Package notary lets a replica prove, after a restart, that its disk has forgotten nothing.
//
// A replica cannot tell its own disk from an old copy. It may have saved a write together with one peer alone, so it
// usually has to hear both peers before it votes again. After a blackout that leaves one site dead, every shard would
// wait for an operator. With the topology's Notaries, each replica has two: storage nodes on other machines
// of its own site, which save its term and the end of its log. Those two numbers are its [raft.Promise].
//
// The replica runs a [Client], every storage node runs a [Server], and the cluster's map holds a
// [clustermap.Appointment] that names the replica's notaries.
//
// Invariants:
//
//   - A replica sends no vote, entry or acknowledgement until one of its appointed notaries has synced a promise that
//     covers it. If it has no notaries, the map says so first.
//   - A replica that restarts believes its notaries only if all of them have a record of the current appointment.
//     One of them then has its last promise, unless a notary's disk has gone back in time.
//   - Each process takes a new epoch from the map, and reading a notary seals it against earlier epochs. So a former
//     process that is still running can promise nothing after the reading.
//
// Notaries must not cost a shard its writes. A replica replaces one that fails by any storage node on another machine of
// its site, and goes on without any if it finds none. It first stands aside for a minute, but only while both peers say
// that they can save writes without it. A peer whose own notaries fail never says so, so at most one replica stands aside.
//
// A shard assumes one bad disk at a time among its replicas and their notaries. If the bad disk is a notary's, the
// replica's own is good, and a promise that is too low does no harm. If it is the replica's, the promise shows what
// the replica lacks.
//
// For example, site x leads and site y acknowledges entry 90, which has not reached z when all three lose power. Site x
// stays dead. The replica in y reads the promise "through 90", finds that its log reaches that, and goes on with z. Had
// its disk been put back to entry 70, it would wait for x, since no log within reach has the entries up to 90.
package notary
