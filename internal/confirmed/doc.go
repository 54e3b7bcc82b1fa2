// Package confirmed remembers which writes a query server has confirmed to its clients, and keeps the cluster from going on
// without them.
//
// A write is saved once two of its shard's three replicas have it on disk. If both of those disks later go back to earlier
// copies, and the third replica had missed the write, the three disks agree with each other, and none shows that anything
// is missing. The query server that confirmed the write is then the only one that knows. It cannot bring the data back, but
// it can turn a silent loss into an error.
//
// # Floors
//
// A shard's floor is the last entry of its log that this server was told is saved. A log that holds the floor holds every
// earlier entry too, so one entry for each shard covers all of the server's writes. A floor belongs to a residue of the
// series' hashes rather than to a shard's number, so it also binds the shards that are split off later.
//
// # Invariants
//
//   - No client hears that a change is saved before the floor that covers it is on a server's disk. Every path that confirms
//     a change calls [Keeper.Raise] for each shard, and then [Keeper.Record] once. Requests share their syncs.
//   - The server neither writes to a log nor reads from one that lacks its floor. Writes call [Keeper.Check], and queries carry
//     the floors from [Keeper.For] down to the replicas.
//   - A floor only rises, and outlasts restarts. It stops binding a shard when an operator overrides the loss, which begins a
//     later era of that log. The only floor that is ever forgotten is that of a shard which no longer exists, because the whole
//     cluster has gone back to before the growth that made it.
//
// # How a shard learns of a loss
//
// A replica that starts asks the query servers for its shard's floor, by [LastSaved]. A server that was away at
// that moment shows its floors with its next read or write, and unasked every 30 s. A replica that finds a floor missing from
// its log refuses every server, so that those which know nothing of the write cannot answer without it either.
//
// For example, this server confirms entry 100, and two disks then go back to entry 90. Its next query carries the floor
// 100. The replicas do not find it, and the query fails where it would otherwise have lacked ten entries.
//
// # When the server's own disk fails
//
// If a save fails, or a sync takes more than 3 s, the server has another root record its floors (standin.go). So clients and
// proxies need not choose another server. If no root can, the requests that wait get an error, and later ones get it at once,
// from [Keeper.Admit]. The server goes on answering queries, and tries both ways again every second.
package confirmed
