package placer

import (
	"slices"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/placer/register"
)

// A witness makes the disk of a storage node good again, if that disk does not make the node a placer.
//
// The disk may be empty, or a copy from before the node became a placer. The register would then take it for the one bad
// disk, or for a good one, long after the node was ready and another disk was allowed to go bad. So the node makes one
// request after its start. If the reply names it as a placer, it waits until it has accepted a value. Otherwise it saves
// the ballot of the reply's round, and so counts for no earlier group of placers.
// See journal/bugs/an-emptied-former-placer-vouched-for-old-disks.md.
type witness struct {
	*Placer
	// isDue says that the node has yet to do that, and isExcused that it may be ready meanwhile.
	isDue, isExcused atomic.Bool
}

// begin decides whether the node has to ask. The tender sees to those that its disk names, and to the founders.
func (w *witness) begin(p *Placer) {
	w.Placer = p
	own, _ := p.member.Accepted()
	if len(own.Members) == 0 {
		own.Members = p.proposer.Founders
	}
	w.isDue.Store(p.files != nil && !slices.Contains(own.Everyone(), p.cfg.Self.Name))
}

func (w *witness) isPending() bool {
	_, isSure := w.member.Accepted()
	return w.isDue.Load() && !isSure
}

func (w *witness) holdsUpReadiness() bool { return w.isPending() && !w.isExcused.Load() }

// run asks the map until the disk is good, or the Placer is closed.
func (w *witness) run() {
	for pause := w.cfg.TendEvery; w.isPending(); pause = min(2*pause, moveAfter) {
		if w.try(); !w.isPending() || !timing.Sleep(w.ctx, pause) {
			return
		}
	}
}

func (w *witness) try() {
	reply, err := w.do(w.ctx, Request{Shard: topology.NoShard, InCrowd: true})
	switch {
	case err != nil: // as with placers, only an emptied disk waits for a map that has no quorum
		w.isExcused.Store(!w.isEmptied())
	case slices.Contains(slices.Concat(reply.Placers, reply.Former), w.cfg.Self.Name):
		w.isExcused.Store(false)
		// The first placer takes it into a round, unless a cut link keeps it from calling this node.
		if timing.Sleep(w.ctx, moveAfter) && w.isPending() {
			_, _ = w.change(w.ctx, register.Change{Ask: []string{w.cfg.Self.Name}}, nil) // or else the next time
		}
	case w.member.Witness(reply.Round) != nil:
		// No round waits for this save. A node whose disk is full must go on serving, and answering canvasses.
		w.files.failingSince.Store(nil)
		w.isExcused.Store(true)
	default:
		w.isDue.Store(false)
	}
}

// isEmptied reports whether the disk has been used, and yet has no trace of the map.
func (w *witness) isEmptied() bool {
	p, err := members{w.Placer}.prepareHere(register.Ballot{}, noValue)
	return err == nil && p.Memory == register.Lost && p.Witnessed == register.Ballot{}
}
