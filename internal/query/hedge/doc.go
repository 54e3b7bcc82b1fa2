// Package hedge decides when an input of a merge moves to another node.
//
// It does no I/O and reads no clock. The caller reports what happened to a Machine, and
// then opens and closes streams to match Primary and Spare. A wrong decision costs time but
// never an answer: the input is dry, so any node can go on at its cursor. It costs little
// time too, since the primary keeps its stream unless the spare delivers first.
//
// The scripts in testdata show each rule at work.
//
// # Rules
//
// The primary is the node that serves the input, and a spare is a node that competes to replace it.
//
//	The primary     How its parent knows                              What follows
//	--------------  ------------------------------------------------  ------------------------------------------------
//	died or drains  The link breaks, or the node says so.             It is replaced at once, and so is every other
//	                                                                  input whose link has broken.
//	is silent       It leaves a few probes unanswered. While other    It races a spare. Machines fail whole, so the
//	                nodes answer late, it gets up to a second more.   merge also *calls the roll:* it probes all its
//	                                                                  inputs, and moves those that do not answer,
//	                                                                  before they run dry.
//	is stuck        It answers probes, but neither sends nor works.   It races each spare in turn, and is avoided if
//	                                                                  it loses. Higher tiers wait longer, so the
//	                                                                  parent nearest to the fault acts first.
//	lacks memory    It refuses the stream.                            A running query asks all nodes, in rounds. A new
//	                                                                  one asks each sound spare once.
//	is slow         It keeps holding up the merge, and no earlier     A spare is tried, and kept unless it is slower.
//	                trial of a spare has shown that its rate is
//	                normal.
//	works           Its answers to probes say so, or it sends only    Nothing, however long that takes.
//	                progress.
//
// A replica's spare is the third replica. A query server's spare is the next server of its tier or, as a last resort,
// its parent. A server routes new streams around a failed, slow or stuck node for a while, and around a silent one
// until it answers again. Overload makes every node look bad, so a server limits how many spares it tries in a wait's
// first seconds, and probes become rarer while many streams wait.
package hedge
