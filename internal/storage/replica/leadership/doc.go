// Package leadership decides who should lead a shard, and when: it times elections, fences and hand-overs, moves
// the lead away from a slow replica or a cut link and back to the preferred one, and prepares a stop in good order.
//
// A Machine has no clock, disk or network. Its caller reports what it measures, and after every event calls Tick
// and carries out the Actions. None of them bears on safety, which is package raft's: a wrong one only costs time.
//
// The scripts in testdata show each rule at work.
//
// # Elections
//
// An idle shard has no heartbeat: each pair of replicas only exchanges a greeting every 10 s. A query server whose call
// is 250 ms overdue asks the followers who leads. Each follower then pings the leader. It campaigns if the leader is
// silent for another 250 ms, or up to 2 s if pings, syncs or stores have lately been slow.
//
// A killed leader's links break, which starts the election at once. A follower grants a pre-vote only once it misses
// the leader too, so one that is cut off deposes nobody. A server that is cut off from only the leader writes through a
// follower, and tries the leader every 10 s beside its writes.
//
// A leader whose own calls reach no follower says so to a ping, and is deposed. A follower that is asked for a pre-vote
// pads its pings to 16 KiB, in case the leader loses only large packets. Under a fence no ping is padded, since no
// other leader could do without either link.
//
// # Who leads
//
// A write request waits for the slowest of its shards, so one slow leader holds up every sender. All three replicas
// sync and apply the same entries, and tell each other how long that takes. The lead moves when the leader is much
// slower than a follower. An overload slows all three, and so moves nothing.
//
//	The leader's                          Noticed by                             The lead moves once
//	------------------------------------  -------------------------------------  -------------------------------------
//	syncs take over 50 ms, and four       the leader                             such syncs add up to a second, plus
//	times a follower's whole round                                               ten times the follower's slowest
//	                                                                             recent sync. A single sync counts as
//	                                                                             at most 0.6 s.
//	store takes over 250 ms to apply a    the leader                             such waits add up to as much. A store
//	round, and four times a follower's                                           that hangs takes 2 s.
//	whole round
//	disk stalls in one sync               both followers, which try their own    the stall has lasted 750 ms.
//	                                      disks meanwhile
//	pings of 16 KiB take over 50 ms,      both followers                         three pings were that slow, or two
//	eight times as long as those between                                         that took over 250 ms. The last need
//	the followers, of which up to 16                                             not have ended.
//	come first, and far longer than its
//	waits for its disk and store
//	pings, in a pair, take over 50 ms,    the follower, which tells the leader   the same. The lead then stays until
//	and eight times as long as the                                               the third is back.
//	follower's to the waiting writer,
//	which show no queue
//	calls to one follower fail, and the   the leader, by probes                  two calls have failed, which takes 2
//	other follower's do not                                                      to 4 s.
//	calls go out, but those of both       both followers, which tell the leader  each has had a ping time out.
//	followers to it are lost
//	disk is full                          the leader                             a follower has room and a working
//	                                                                             store.
//	store has damage, and no room to      the leader                             a follower has no damage.
//	mend it
//	store fails, or is being refilled     the leader                             a follower has a working store. One
//	                                                                             with a full disk will do, since it
//	                                                                             takes deletions.
//
// A replica that has lost the lead is benched for 10 s: it gets the lead only from a leader that fails or stops. The
// time doubles, up to 5 minutes, whenever it regains the lead and soon loses it again: within 15 s, or within 2 minutes
// if its store was the cause.
//
// Each shard has a preferred leader, which every node works out from the topology's hosts, so that each machine leads a
// third of the shards that it holds. With sites it is the replica in the first site that is up. The lead returns to it
// once it has kept up for 8 to 16 s, with no damage. sluice status and sluice_replica_slow name a replica that has been
// much slower than both peers for 8 s.
//
// # Cut links
//
// A peer that does not answer its leader may be dead, or only the link between the two may be cut. So once a call is a
// second late, the leader probes: it asks the third replica to greet that peer.
//
//	The third replica                                         The leader
//	--------------------------------------------------------  --------------------------------------------------------
//	gets no answer within 1.5 s either                        fences the peer, as soon as its own second call has
//	                                                          failed.
//	reaches the peer                                          hands over to the third replica, and fences nobody. If
//	                                                          the peer is fenced already, the new leader lifts that.
//	reaches it, but is benched, is being moved, or lacks the  waits, and fences nobody.
//	archive
//	could not lead, since it is full, damaged, failing or     fences the peer.
//	stopping
//
// The new leader probes the same link every 2 s, and gives the lead back to the preferred replica only once no probe
// has failed for a minute. So a link that flaps moves the lead once.
//
// A replica that restarts behind a cut link cannot hear both peers, which its recovery needs. The leader fences it and
// adds it again at once, and it then recovers as a new voter. If both ends of the link restart, there is no leader to
// do that, so the third replica passes their calls on until they have recovered. The journal
// (journal/leading-around-a-cut-link.md) has the options and the measurements.
package leadership
