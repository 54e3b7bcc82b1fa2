// Package register keeps one small value on a few nodes, and changes it atomically. It is Paxos for a single
// register, as in CASPaxos, for members that may forget.
//
// A member that has just started cannot tell an old copy of its disk from the current one, and one without a disk has
// forgotten everything. So each value names the incarnations that were there when it was written, and a member is
// sure only as long as it is that incarnation. Of the members that are not sure and have a disk, all but one are
// believed: the register assumes one bad disk at a time. A disk is bad until its member has accepted a value again,
// or has witnessed a later round that does without it.
//
// A round takes promises from a majority, of which enough are believed to meet every majority. It asks for them twice,
// so that at one moment all of them were held. Without that, a promise could be counted after it had been
// forgotten, and a lower ballot had passed. journal/a-map-that-outlasts-old-disks.md has the argument.
//
// For example, two of three members restart. Neither is sure, so only one of them is believed. A [Proposer] therefore
// needs a promise from the third as well, and the value that it writes names the new incarnations, which makes all
// three sure again.
package register
