package raft_test

import (
	"slices"

	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// This file has the moves of a walk that lose disks, and the stand-ins and overrides that follow such losses.

func (w *walk) remember(*replica) {
	var disks [maxNodes]disk
	for i, r := range w.replicas {
		disks[i] = r.disk
	}
	w.past = append(w.past, disks)
}

// someTime returns the disks as they once were, and most likely not long ago.
func (w *walk) someTime() *[maxNodes]disk {
	return &w.past[pick(w, w.IntN(len(w.past)), max(0, len(w.past)-1-w.IntN(8)))]
}

// someDisk returns a blank disk or an old one, or one of which only the log or only the store is that.
func (w *walk) someDisk(r *replica) disk {
	d := pick(w, blankDisk(), w.someTime()[r.id-1], w.someTime()[r.id-1])
	if d.state.Salvages || r.disk.state.Salvages {
		return d // without its log, such a store would pass for salvaged, and be mended from one that is
	}
	switch w.IntN(6) {
	case 0:
		d.store = r.disk.store
	case 1:
		held := d.store
		d, d.store = r.disk, held
	}
	return d
}

// counted marks the nodes of which only one may have a bad disk: the voters from the map's mark on.
// All others are retired or have yet to join, and may start on any disk.
func (w *walk) counted() (counted [maxNodes + 1]bool) {
	count := func(roster raft.Roster) {
		for _, id := range votersOf(roster) {
			counted[id] = id != 0
		}
	}
	links := w.current.links
	for i := len(links) - 1; i >= int(w.row().Mark.Index); i = int(links[i].roster.Index) - 1 {
		count(links[i].roster)
	}
	for _, r := range w.recording {
		if r.Revision == w.row().Revision {
			count(r.Reseed.Roster)
		}
	}
	return counted
}

// countBad returns how many of the nodes that count have bad disks, beside r.
func (w *walk) countBad(r *replica) (count int) {
	for id, isCounted := range w.counted() {
		if w.bad[id] = w.bad[id] && w.spoiled[id] && isCounted; w.bad[id] && w.replicas[id-1] != r {
			count++
		}
	}
	return count
}

// tryDisk starts a replica on another disk, if the promises allow that.
func (w *walk) tryDisk(r *replica, d disk) {
	isCounted := w.counted()[r.id]
	if w.countBad(r) > 0 && isCounted || w.notaries != nil && w.notaries.of[r.id].bad != "" {
		return
	}
	seen[badDisks].Add(1)
	w.stopGivenUpVouchers()
	w.replaceDisk(r, d)
	w.bad[r.id] = isCounted
	w.restart(r)
}

func (w *walk) spoil(r *replica) { w.tryDisk(r, w.someDisk(r)) }

// spoilAll takes as many of the group as it may back to one time.
func (w *walk) spoilAll(*replica) {
	then := w.someTime()
	for _, r := range w.group {
		w.tryDisk(r, then[r.id-1])
	}
}

// beginStandIn has one of the group freeze as a seed, if any can.
func (w *walk) beginStandIn(*replica) {
	for _, r := range w.group {
		if r.node == nil || r.node.StandIn() == raft.None {
			continue
		}
		if partner := w.replica(r.node.Occupant(raft.Third(r.seat, r.node.StandIn()))); w.meet(r, partner) && !w.oneIn(8) {
			continue
		}
		if begun := w.freezeAsSeed(r); begun != nil {
			w.standIn = begun
			return
		}
	}
}

// tendStandIn sends the seed's record once it may.
func (w *walk) tendStandIn() {
	r := w.standIn
	if r == nil || !w.isCopied(r) {
		return
	}
	w.standIn = nil
	w.deliver(false, func() { w.recordStandIn(r) })
}

func (w *walk) recordStandIn(r *reseed) {
	seed, learner := w.replica(r.Reseed.Seed), w.learnerOf(r)
	if seed.disk.state.Frozen != r.Reseed.History.ID || !w.freezeLearner(r) {
		return
	}
	// The learner may have lost its copy since it last spoke, and counts from now on.
	hasLostCopy := w.spoiled[learner.id] && learner.disk.last().Less(r.Reseed.After)
	w.recording = append(w.recording, r)
	w.bad[learner.id] = w.bad[learner.id] || hasLostCopy
	if w.countBad(nil) > 1 {
		w.recording = w.recording[:len(w.recording)-1]
		return
	}
	kind := standIns
	if seed.node.NeedsFrozenLearner() {
		kind = addedStandIns
	} else if seed.node.Occupant(learner.seat) != learner.id {
		kind = spareStandIns
	}
	w.deliver(w.oneIn(4), func() {
		if !w.record(r) {
			kind = voidedRecords
		}
		seen[kind].Add(1)
	})
}

// takePart returns some of the group, each of another seat, or nil if there are not two.
func (w *walk) takePart() (members []*replica) {
	for _, r := range w.group {
		if r.node != nil && !slices.ContainsFunc(members, func(o *replica) bool { return o.seat == r.seat }) {
			members = append(members, r)
		}
	}
	if len(members) < 2 || !w.hasRosters() {
		return nil
	}
	return members
}

// override freezes some replicas, between which others go on, and sends the record.
func (w *walk) override(*replica) {
	members, r := w.takePart(), w.newReseed()
	if members == nil {
		return
	}
	voters, confirmed, sound := votersOf(w.current.end().roster), w.confirmed, 0
	for _, member := range members {
		for range w.IntN(8) {
			w.talk(pick(w, w.replicas...))
		}
		if voters[member.seat] == member.id && !w.spoiled[member.id] && w.lineOf(member.disk.state.History.ID) == w.current {
			sound++
		}
		w.freeze(r, member)
	}
	if sound >= 2 {
		r.keeps = confirmed
	}
	w.stopAllBut(members)
	w.decide(r, w.someNodes(), w.oneIn(3))
	w.deliver(false, func() { w.recordOverride(r) })
}

// stopAllBut stops the nodes that take no part in an override. One may go on.
func (w *walk) stopAllBut(members []*replica) {
	survivor := pick(w, w.replicas...)
	for _, r := range w.replicas {
		if r != survivor && !slices.Contains(members, r) {
			w.crash(r, false)
		}
	}
}

// stopGivenUpVouchers comes before a disk goes bad. One of a fixed pair that an override has left running would
// vouch for that disk, if they met alone.
func (w *walk) stopGivenUpVouchers() {
	for _, r := range w.replicas {
		if w.fixesPairs && w.lineOf(r.disk.state.History.ID).losses < w.current.losses {
			w.crash(r, true)
		}
	}
}

// stopVouchersFor comes before a node starts. With a spare, an override can give up two nodes. Those are two bad disks, and one
// that was left running would vouch for the other. The script two_given_up shows how that ends.
func (w *walk) stopVouchersFor(starting *replica) {
	if len(w.replicas) == raft.Size {
		return
	}
	isGivenUp := func(r *replica) bool {
		return r.disk.state.Frozen == 0 && w.lineOf(r.disk.state.History.ID).losses < w.current.losses
	}
	for _, r := range w.replicas {
		if w.fixesPairs && r.node != nil && r.node.Status().Vouches != raft.None && isGivenUp(r) && isGivenUp(starting) {
			w.crash(r, true)
		}
	}
}

// someNodes returns one for each seat.
func (w *walk) someNodes() [raft.Size]raft.NodeID {
	nodes := founders
	for _, r := range w.replicas {
		if w.oneIn(2) {
			nodes[r.seat] = r.id
		}
	}
	return nodes
}

func (w *walk) recordOverride(r *reseed) {
	if !w.record(r) {
		seen[voidedRecords].Add(1)
		return
	}
	seen[overrides].Add(1)
	if r.Reseed.After.IsAdopted() {
		seen[adoptions].Add(1)
	}
	if r.Reseed.Salvages {
		seen[salvages].Add(1)
	}
	w.bad = [maxNodes + 1]bool{}
}

// disaster gives the group any disks at once, and overrides before they can do anything.
func (w *walk) disaster(*replica) {
	members := w.takePart()
	if members == nil {
		return
	}
	r := w.newReseed()
	for _, member := range members {
		if !w.oneIn(3) {
			w.replaceDisk(member, w.someDisk(member))
			w.restart(member)
		}
		w.freeze(r, member)
	}
	w.stopAllBut(members)
	w.decide(r, w.someNodes(), w.oneIn(3))
	w.recordOverride(r)
}
