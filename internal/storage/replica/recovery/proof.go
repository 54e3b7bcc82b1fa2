package recovery

import (
	"time"

	"kestrelgrid.example/sluice/internal/storage/notary"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

const (
	// proveAfter is how long a process waits for both peers before it turns to its notaries. Sites that get their power
	// back together then recover from each other, which also outlasts a whole site that has gone back to snapshots.
	proveAfter = 3 * time.Second
	// recallEvery is the pause after an attempt that has failed.
	recallEvery = time.Second
)

// A Proof lets a replica recover beside a peer that is absent, by what its notaries recall. It belongs to the loop.
type Proof struct {
	Loop     *eventloop.Loop
	Node     *raft.Node
	Notaries *notary.Client
	// Started is when the process did.
	Started time.Time
	// Failure is why the last attempt has failed, if it has.
	Failure error

	isAsking  bool
	notBefore time.Time
}

// Step asks the notaries, if the Raft node needs them.
func (p *Proof) Step() {
	if p.Node.Role() != raft.Recovering {
		return
	}
	if p.Notaries.IsAppointed() {
		p.Node.Appointed()
	}
	if p.isAsking || !p.Node.NeedsNotaries() || !p.Notaries.IsAppointed() || !p.Loop.Due(p.Started.Add(proveAfter)) || !p.Loop.Due(p.notBefore) {
		return
	}
	p.isAsking = true
	p.Loop.Workers.Go(func() {
		recalled, err := p.Notaries.Recall(p.Loop.Ctx)
		p.Loop.Tell(func() {
			if p.isAsking, p.notBefore, p.Failure = false, p.Loop.Now.Add(recallEvery), err; err != nil {
				return
			}
			p.Loop.Logger.Info("a peer is absent, so the replica goes by its notaries", "promised", recalled.Last, "log", p.Node.Status().Last)
			p.Node.HeardFromNotaries(recalled)
		})
	})
}
