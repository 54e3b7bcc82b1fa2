// Package heal gives a shard a spare in place of a replica that stays away, is drained, or has landed in a peer's rack.
//
// It only chooses learners. Each shard's leader then changes its roster when the learner has caught up, and the node
// that has left empties its disk on the word of the three voters. So no decision here can lose a write.
//
// Racks are a preference: a spare in a peer's rack is better than none, and moves again later. Sites are a rule. A
// spare takes a seat, or begins a new shard, only in a site that has no other replica of that shard. If that site has
// no spare, the shard stays a pair, a drain or a growth is refused, and Shortages says which site needs how many.
//
// For example, when a replica has been silent for heal_after, [Scene.Plan] names a spare as its shard's learner. An
// operator's command is an [Order], which changes the map and may be given twice.
//
// # When a replica is replaced
//
//	Case                                                      What happens
//	--------------------------------------------------------  --------------------------------------------------------
//	It has been fenced and silent for heal_after              A spare becomes its shard's learner. It is on a machine
//	                                                          without another replica of that shard, and in a third
//	                                                          rack if there is such a spare. Otherwise the replica
//	                                                          moves again once there is. With sites, only a spare of
//	                                                          the replica's own site will do.
//	Its disk gives errors or hangs, while its process runs    After 10 s it counts as silent, and so does such a
//	                                                          spare. A disk that is full or slow does not.
//	It returns and catches up first                           The copy is cancelled.
//	The learner is silent for 2 minutes, or runs out of room  Another spare begins.
//	The learner cannot reach one of the other two replicas    It does not take the seat. After about 2 minutes another
//	                                                          spare begins, if there is one.
//	Several machines of one rack are silent                   They get eight times as long.
//	Over 5% of all machines are silent, and more than one     Nothing is replaced, since that may be a partition.
//	                                                          Drain those that are gone for good. With sites, each
//	                                                          site is counted by itself.
//	Many shards need a copy                                   Four are copied at once, or 2% of the shards, and one
//	                                                          out of each machine. Those with a replica away come
//	                                                          before drains.
//	Writes or a night run meanwhile                           The copy fills the link but keeps its queue short,
//	                                                          leaves an eighth of a disk that is its limit, and slows
//	                                                          to a twentieth under large exports. It yields to nothing
//	                                                          if its shard waits for it.
//	No spare fits                                             The shard stays a pair, and the alert for the node that
//	                                                          is down goes on. Add a machine.
package heal
