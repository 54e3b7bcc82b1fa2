package write

import (
	"context"
	"fmt"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/quorum"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
)

const (
	// callTimeout is how long a replica that says nothing is waited for.
	callTimeout = 10 * time.Second
	// patience is how long replicas that refuse or disagree are asked again. It
	// bridges the moment in which one replica returns and the next one leaves.
	patience = 2 * time.Second
	// The pause before asking again doubles between these.
	minPause, maxPause = 5 * time.Millisecond, 250 * time.Millisecond

	// fewConflicts is how many conflicts an acknowledgement may list unless memory
	// has been reserved for more, at disputeBytes each.
	fewConflicts = 16
	disputeBytes = 320
)

// A delivery takes one part to its shard's replicas, until every sample's fate is known.
type delivery struct {
	*Coordinator
	part    *part
	nodes   [quorum.Size]*topology.Node
	began   time.Time
	request []byte
	// room is how many conflicts the request asks for, and memory pays for it.
	room   int
	memory *flow.Reservation

	tally   tally
	pending [quorum.Size]*call
	errs    [quorum.Size]error
	replies chan reply
	// open is a sample that the acknowledgements so far do not decide.
	open *outcome
}

type reply struct {
	replica int
	ack     wire.Ack
	err     error
}

func (c *Coordinator) deliver(ctx context.Context, part *part) error {
	d := &delivery{
		Coordinator: c, part: part, nodes: c.cfg.Topology.Replicas(part.shard), began: time.Now(),
		request: c.encode(wire.AppendWriteHeader(nil, fewConflicts), len(part.spans), part.series),
		room:    fewConflicts, memory: c.cfg.Ledger.Empty(flow.Work),
		tally:   tally{cutoff: series.MinTime},
		replies: make(chan reply, quorum.Size),
	}
	defer d.finish()
	d.send()

	var retry <-chan time.Time
	for pause := minPause; ; {
		select {
		case r := <-d.replies:
			if err := d.receive(ctx, r); err != nil {
				return err
			}
			if done, err := d.conclude(ctx); done || err != nil {
				return err
			}
		case <-retry:
			pause = min(2*pause, maxPause)
			d.send()
		case <-ctx.Done():
			return ctx.Err()
		}
		waiting, answered := d.count()
		hopeful := waiting > 0 && waiting+answered >= 2
		switch elapsed := time.Since(d.began); {
		case d.open != nil && waiting == 0 && d.tally.voters.Unanimous(), !hopeful && elapsed > patience && !d.onlyBusy(), elapsed >= callTimeout:
			return d.failure()
		case !hopeful:
			retry = time.After(pause)
		case waiting+answered < quorum.Size || answered >= 2:
			retry = time.After(maxPause)
		default:
			retry = nil
		}
	}
}

// count returns how many replicas are being asked, and how many others have acknowledged.
func (d *delivery) count() (waiting, answered int) {
	for i, call := range d.pending {
		if call != nil {
			waiting++
		} else if d.tally.voters[i].Present {
			answered++
		}
	}
	return waiting, answered
}

// onlyBusy reports whether two replicas have acknowledged or only lack memory. They
// cannot queue a call, so it waits here, and the write does not lose its turn.
func (d *delivery) onlyBusy() bool {
	busy, acknowledged := 0, 0
	for i, err := range d.errs {
		if fault.Is(err, fault.MemoryBudget) {
			busy++
		} else if d.tally.voters[i].Present {
			acknowledged++
		}
	}
	return busy > 0 && busy+acknowledged >= 2
}

// send asks the replicas that have not acknowledged. If two have, and that decided
// nothing, it asks them again too: one may have restarted, or been corrected.
func (d *delivery) send() {
	_, answered := d.count()
	replies := d.replies // a call in the backlog must not keep the whole write alive
	for i, node := range d.nodes {
		if d.pending[i] == nil && (answered >= 2 || !d.tally.voters[i].Present) {
			d.pending[i] = d.start(node, d.request, func(ack wire.Ack, err error) { replies <- reply{i, ack, err} })
		}
	}
}

func (d *delivery) receive(ctx context.Context, r reply) error {
	d.pending[r.replica], d.errs[r.replica] = nil, r.err
	switch {
	case r.err != nil:
	case r.ack.Omitted > 0:
		d.tally.add(r.replica, wire.Ack{})
		return d.makeRoom(ctx, len(r.ack.Conflicts)+r.ack.Omitted)
	case !d.part.holds(r.ack.Conflicts):
		d.errs[r.replica] = fault.New(fault.Internal, "it reports a conflict on a sample that was not sent")
	default:
		d.tally.add(r.replica, r.ack)
	}
	return nil
}

// makeRoom prepares to ask again, for a longer list of conflicts.
func (d *delivery) makeRoom(ctx context.Context, conflicts int) error {
	if conflicts <= d.room {
		return nil
	}
	d.room = min(2*conflicts, d.part.samples)
	d.memory.Release()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	memory, err := d.cfg.Ledger.Await(ctx, flow.Work, int64(d.room*disputeBytes+len(d.request)))
	if err != nil {
		return err
	}
	d.memory, d.began = memory, time.Now()
	d.request = append(wire.AppendWriteHeader(nil, d.room), d.request[wire.WriteHeaderBytes:]...)
	return nil
}

// conclude reports whether every sample is now saved, or beaten by a saved value.
func (d *delivery) conclude(ctx context.Context) (done bool, _ error) {
	d.open = nil
	if !d.tally.voters.Quorate() {
		return false, nil
	}
	disputes, tied := d.tally.disputes(d.part), false
	for i := range disputes {
		o := &disputes[i]
		if o.verdict == quorum.Unknown && d.part.plan.settle && d.tally.voters.Unanimous() {
			return false, d.settle(ctx, o)
		}
		if o.verdict == quorum.Unknown {
			d.open = o
			return false, nil
		}
		tied = tied || o.verdict == quorum.Tied
	}
	if len(disputes) > 0 {
		d.correct(ctx, disputes)
	}
	if tied {
		return false, nil // the winner is saved only once two replicas acknowledge it
	}
	d.part.plan.record(d.part, d.tally.cutoff, disputes)
	return true, nil
}

// failure says why the part's fate is not known.
func (d *delivery) failure() error {
	var causes []string
	for i, node := range d.nodes {
		switch {
		case d.errs[i] != nil:
			causes = append(causes, fmt.Sprintf("%s: %s", node.Name, fault.From(d.errs[i]).Message))
		case !d.tally.voters[i].Present:
			causes = append(causes, node.Name+": no answer")
		}
	}
	problem := "no two replicas acknowledged the write together"
	if o := d.open; o != nil {
		problem = fmt.Sprintf("its replicas disagree on %s at %d", d.part.series(o.series).Key.String(), o.time)
		if d.tally.voters.Unanimous() {
			causes = append(causes, "which value was saved cannot be known; see `sluice settle`")
		} else if d.part.plan.settle {
			causes = append(causes, "settling takes all three replicas; if one is gone for good, start it on an empty disk")
		}
	}
	err := fault.New(fault.ShardUnavailable, "shard %d: %s", d.part.shard, strings.Join(append([]string{problem}, causes...), "; "))
	err.Shards = []int{d.part.shard}
	return err
}

// finish leaves the unanswered calls to the backlog.
func (d *delivery) finish() {
	d.memory.Release()
	for _, call := range d.pending {
		if call != nil && !call.detach(d.backlog) {
			d.dropped.Inc()
		}
	}
}
