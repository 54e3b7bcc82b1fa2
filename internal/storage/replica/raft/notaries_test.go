package raft_test

import (
	"maps"
	"slices"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/notary"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

// TestRandomWalksWithNotaries is TestRandomWalks in a cluster with sites. Each replica has up to two of three notaries,
// which it changes at any time. A promise may reach only one of them, and the other late or never. Their disks go back
// or are emptied too, but never while their replica's own disk is bad.
func TestRandomWalksWithNotaries(t *testing.T) {
	long.Only(t)
	takeWalks(t, newWalkWithNotaries)
	requireSeen(t, notaryEvents[:], seenOfNotaries[:])
}

func newWalkWithNotaries(seed uint64) *walk {
	w := newWalk(seed)
	w.notaries = &notaries{walk: w}
	return w
}

// In this walk an override freezes a replica that has yet to hear of the override before, and makes it the seed.
func TestAnOverrideRightAfterAnotherKeepsItsSeed(t *testing.T) {
	knownbug.Expect(t, "the shard never recovers", func(t *testing.T) {
		defer func() {
			if failure := recover(); failure != nil {
				t.Error(explain(failure))
			}
		}()
		newWalkWithNotaries(501515).run()
	})
}

const (
	provedGood = iota
	provedBad
	refusedBad
	badNotaries
	changedNotaries
	unnotedCrashes
)

var notaryEvents = [...]string{
	provedGood: "recoveries by notaries on a good disk", provedBad: "recoveries by notaries on an old or blank disk",
	refusedBad: "old or blank disks that their notaries have kept waiting", badNotaries: "old or blank disks of notaries",
	changedNotaries: "changes of notaries", unnotedCrashes: "crashes between a sync and its notary's",
}

var seenOfNotaries [len(notaryEvents)]atomic.Int64

var notaryNames = []string{"p", "q", "r"}

// notaries does for every replica of a walk what package notary does with a network and a clock.
type notaries struct {
	*walk
	of [maxNodes + 1]notariesOfReplica
	// isCalm says that the walk is ending, so that no replica crashes any more.
	isCalm bool
}

type notariesOfReplica struct {
	// disks holds each notary's records by appointment, and past what they were at earlier times.
	disks map[string]map[uint64]notary.Record
	past  []map[string]map[uint64]notary.Record
	// bad names a notary whose disk has been replaced, and that has not had a promise since.
	bad string

	// The rest belongs to the replica's process. Its appointment is zero until the map has answered.
	process     uint64
	appointment clustermap.Appointment
	// wanted covers all that the process has promised, and noted is what a notary of this appointment has saved.
	wanted, noted raft.Promise
}

// endProcess forgets all that a replica's process knew. Its requests stay on their way.
func (n *notaries) endProcess(r *replica) {
	o := &n.of[r.id]
	*o = notariesOfReplica{disks: o.disks, past: o.past, bad: o.bad}
}

func (n *notaries) isAppointed(r *replica) bool { return n.of[r.id].appointment.ID != 0 }

// save makes an update durable as a session does, and reports whether the replica has lived through that.
func (n *notaries) save(r *replica, update raft.Update) bool {
	o, promise := &n.of[r.id], r.node.Promise()
	if o.wanted = o.wanted.With(promise); o.noted.Covers(promise) || len(o.appointment.Notaries) == 0 {
		r.disk.save(update)
		return true
	}
	if len(update.Entries) > 0 {
		var entries raft.Update
		entries, update = update.Split()
		if r.disk.save(entries); !n.isCalm && n.oneIn(50) {
			seenOfNotaries[unnotedCrashes].Add(1)
			r.disk.nameStore()
			n.crash(r, n.oneIn(2))
			return false
		}
	}
	r.disk.save(update)
	first := pick(n.walk, o.appointment.Notaries...)
	for _, name := range o.appointment.Notaries {
		a, wanted := o.appointment, o.wanted
		if name == first {
			require(o.note(name, a, wanted) == nil, "%v is refused by its notary", r)
			o.noted = wanted
		} else if !n.oneIn(4) {
			n.deliver(false, func() { _ = o.note(name, a, wanted) }) // a later process may have sealed it
		}
	}
	return true
}

func (o *notariesOfReplica) note(name string, a clustermap.Appointment, p raft.Promise) error {
	record := o.disks[name][a.ID]
	err := record.Note(a.Epoch, p)
	o.put(name, a.ID, record)
	if name == o.bad && a.ID == o.appointment.ID && a.Epoch == o.appointment.Epoch && p == o.wanted {
		o.bad = ""
	}
	return err
}

// put changes no map in place, so that a copy of disks is a backup.
func (o *notariesOfReplica) put(name string, id uint64, record notary.Record) {
	records := map[uint64]notary.Record{}
	maps.Copy(records, o.disks[name])
	records[id] = record
	o.putDisk(name, records)
}

func (o *notariesOfReplica) putDisk(name string, records map[uint64]notary.Record) {
	disks := map[string]map[uint64]notary.Record{}
	maps.Copy(disks, o.disks)
	disks[name], o.disks = records, disks
}

// talk takes a replica's next step with the map or its notaries.
func (n *notaries) talk(r *replica) {
	switch {
	case r.node == nil:
	case !n.isAppointed(r):
		n.appoint(r)
	case r.node.NeedsNotaries():
		n.recall(r)
	}
}

// change gives a replica that has recovered other notaries, or none.
func (n *notaries) change(r *replica) {
	if r.node != nil && n.isAppointed(r) && n.of[r.id].wanted != (raft.Promise{}) {
		seenOfNotaries[changedNotaries].Add(1)
		n.appoint(r)
	}
}

func (n *notaries) appoint(r *replica) {
	o := &n.of[r.id]
	if n.incarnations++; o.process == 0 {
		o.process = n.incarnations
	}
	names := slices.Clone(notaryNames)
	n.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	before := o.appointment
	req := clustermap.Appointing{
		Node: r.id, Process: o.process, Claims: before.ID == 0, Replaces: before.ID, ID: n.incarnations,
		Notaries: names[:pick(n.walk, 2, 2, 2, 2, 2, 1, 0)],
	}
	n.deliver(false, func() {
		n.placers.Apply(clustermap.Update{Appoints: &req})
		row := n.row()
		n.deliver(false, func() {
			switch next := row.AppointmentOf(r.id); {
			case o.process != req.Process || o.appointment.ID != before.ID: // the process waits for one reply at a time
			case next.Process != req.Process:
				n.restart(r)
			default:
				o.appointment, o.noted = next, raft.Promise{}
				n.do(r, "is appointed", (*raft.Node).Appointed)
			}
		})
	})
}

// recall seals and reads each notary at a time of its own.
func (n *notaries) recall(r *replica) {
	o, node := &n.of[r.id], r.node
	a := o.appointment
	var records []notary.Record
	for _, name := range a.Notaries {
		n.deliver(false, func() {
			record, ok := o.disks[name][a.ID]
			if !ok || record.Seal(a.Epoch) != nil {
				return
			}
			o.put(name, a.ID, record)
			if records = append(records, record); len(records) == len(a.Notaries) {
				n.deliver(false, func() { n.hear(r, node, notary.Latest(records)) })
			}
		})
	}
}

func (n *notaries) hear(r *replica, asker *raft.Node, recalled raft.Promise) {
	if r.node != asker || r.hasRecovered() {
		return
	}
	wasBad := n.spoiled[r.id]
	n.do(r, "hears from its notaries", func(node *raft.Node) { node.HeardFromNotaries(recalled) })
	switch isPlanned := r.node != nil && !r.node.IsGreeting(); {
	case isPlanned && wasBad:
		seenOfNotaries[provedBad].Add(1)
	case isPlanned:
		seenOfNotaries[provedGood].Add(1)
	case wasBad && r.disk.last().Less(recalled.Last):
		seenOfNotaries[refusedBad].Add(1)
	}
}

func (n *notaries) remember(r *replica) {
	o := &n.of[r.id]
	o.past = append(o.past, o.disks)
}

// spoil gives one of a replica's notaries a blank disk or an old one, unless another disk of theirs is bad.
func (n *notaries) spoil(r *replica) {
	o := &n.of[r.id]
	if n.spoiled[r.id] || o.bad != "" || len(o.appointment.Notaries) == 0 {
		return
	}
	seenOfNotaries[badNotaries].Add(1)
	o.bad = pick(n.walk, o.appointment.Notaries...)
	o.putDisk(o.bad, pick(n.walk, append(o.past, nil)...)[o.bad])
}

// blackout restarts the whole group, and has it go on as its timers would.
func (n *notaries) blackout(first *replica) {
	for _, r := range n.replicas {
		n.crash(r, true)
	}
	if n.oneIn(2) {
		n.walk.spoil(first)
	}
	for _, r := range n.group {
		n.restart(r)
	}
	for range 3 {
		n.rush(first)
	}
}

// settle has the map answer every replica that waits to be appointed.
func (n *notaries) settle() {
	flaky := n.flaky
	n.flaky, n.isCalm = 0, true
	for _, r := range n.replicas {
		if r.node != nil && !n.isAppointed(r) {
			n.appoint(r)
		}
	}
	n.flaky = flaky
}
