package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/quorum"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/reconcile"
)

// greetTimeout is how long a peer that says nothing holds up a round of greetings.
const greetTimeout = 2 * time.Second

// greetings holds what each peer answered in one round, or nil.
type greetings [quorum.Size]*wire.Greeting

// handlePeers registers the calls that the other two replicas make. They are
// answered during catch-up too, or a whole shard could never restart.
func (r *Replica) handlePeers() {
	wire.HandleJSON(r.cfg.Network, wire.Hello, r.hello)
	serve(r, wire.Digests, func(req wire.DigestsRequest) (wire.Pin, int) { return req.Pin, 0 },
		func(ctx context.Context, local reconcile.Local, req wire.DigestsRequest) ([]byte, error) {
			cells, err := local.Cells(ctx, req)
			return wire.AppendCells(nil, cells), err
		})
	serve(r, wire.Read, func(req wire.ReadRequest) (wire.Pin, int) { return req.Pin, req.Bytes },
		func(ctx context.Context, local reconcile.Local, req wire.ReadRequest) ([]byte, error) {
			page, err := local.Read(ctx, req)
			return page.Encode(), err
		})
}

// serve registers a call that reads the store for a peer. terms returns a request's
// pin, and the size of the answer that it asks for.
func serve[Request any](r *Replica, method string, terms func(Request) (wire.Pin, int), read func(context.Context, reconcile.Local, Request) ([]byte, error)) {
	r.cfg.Network.Handle(method, func(ctx context.Context, from *topology.Node, encoded []byte) ([]byte, error) {
		var req Request
		if err := json.Unmarshal(encoded, &req); err != nil {
			return nil, fault.New(fault.BadRequest, "%s: %v", method, err)
		}
		pin, size := terms(req)
		if size < 0 || size > reconcile.MaxPageBytes {
			return nil, fault.New(fault.BadRequest, "%s asks for %d bytes; the limit is %d", from.Name, size, reconcile.MaxPageBytes)
		}
		memory, err := r.cfg.Ledger.Await(ctx, flow.Background, reconcile.ServeBytes(size))
		if err != nil {
			return nil, err
		}
		defer memory.Release()

		s := r.standing.Load()
		if err := s.fits(pin); err != nil {
			return nil, err
		}
		answer, err := read(ctx, reconcile.Local{Store: s.disk.Store}, req)
		if err != nil {
			return nil, s.disk.check(err)
		}
		return answer, r.standing.Load().fits(pin)
	})
}

func (s *standing) fits(pin wire.Pin) error {
	if pin.Session != s.session || pin.View != nil && (*pin.View != s.View || !s.voting()) {
		return fault.New(fault.Unavailable, "a replica has restarted since the copy began")
	}
	if s.disk.Horizon() > pin.Horizon {
		return fault.New(fault.Unavailable, "retention has deleted a day since the copy began")
	}
	return s.disk.damage()
}

func (r *Replica) hello(from *topology.Node, g wire.Greeting) (wire.Greeting, error) {
	if from.Role != topology.Storage || from.Shard != r.cfg.Self.Shard || from.Replica == r.self {
		return wire.Greeting{}, fault.New(fault.BadRequest, "%s is not a peer of %s", from.Name, r.cfg.Self.Name)
	}
	before := r.standing.Load()
	s, err := r.learn(g.State)
	if err != nil {
		return wire.Greeting{}, err
	}
	r.advanceCutoff(from.Replica, &g)
	if news := r.contacts.hear(from.Replica, &g, time.Now()); news || s.View != before.View {
		r.rouse()
	}
	return r.greeting(s)
}

func (r *Replica) greeting(s *standing) (wire.Greeting, error) {
	g := wire.Greeting{Session: s.session, State: s.State, Voting: s.voting(), Away: r.contacts.away(time.Now())}
	g.Due = r.dueCutoff()
	days, err := s.disk.Digests(series.MinTime, series.MaxTime, digest.Day)
	for _, day := range days {
		g.Digest.Add(day.Digest)
	}
	g.Horizon = s.disk.Horizon() // after the digests, so that it accounts for any day that they lack
	return g, s.disk.check(err)
}

// greet exchanges views with the given peers. It fails only if this replica's disk does.
func (r *Replica) greet(ctx context.Context, peers ...int) (answers greetings, _ error) {
	own, err := r.greeting(r.standing.Load())
	if err != nil {
		return answers, err
	}
	ctx, cancel := context.WithTimeout(ctx, greetTimeout)
	defer cancel()
	var calls sync.WaitGroup
	for _, peer := range peers {
		calls.Go(func() {
			g, err := wire.CallJSON[wire.Greeting](ctx, r.cfg.Network, r.nodes[peer], wire.Hello, own)
			if err != nil {
				r.contacts.miss(peer, err)
				return
			}
			answers[peer] = &g
			r.contacts.hear(peer, &g, time.Now())
		})
	}
	calls.Wait()
	var known quorum.State
	for peer, g := range answers {
		if g != nil {
			r.advanceCutoff(peer, g)
			known.View, known.Joined = known.View.Join(g.State.View), known.Joined.Join(g.State.Joined)
		}
	}
	_, err = r.learn(known)
	return answers, err
}

// reconcile runs job against the given peers, as they were when they answered. All
// that it relied on in d is then durable.
func (r *Replica) reconcile(ctx context.Context, d *disk, job *reconcile.Job, peers []int, answers greetings, view *quorum.View) (disputed int64, _ error) {
	job.Self, job.Store, job.Horizon = r.self, d.Store, d.Horizon()
	job.Size, job.Progress = reconcile.SizeFor(r.cfg.Ledger.Limit(flow.Background)), &r.progress
	job.PageBytes = cmp.Or(r.cfg.pageBytes, job.PageBytes)
	empty := true
	for _, peer := range peers {
		g := answers[peer]
		job.Horizon, empty = max(job.Horizon, g.Horizon), empty && g.Digest.Count == 0
	}
	for _, peer := range peers {
		pin := wire.Pin{Session: answers[peer].Session, Horizon: job.Horizon, View: view}
		job.Sources[peer] = reconcile.Remote{Network: r.cfg.Network, Node: r.nodes[peer], Pin: pin}
	}
	// What the peers have let expire cannot be copied, and must not pass for absent.
	if err := r.moveCutoff(d, job.Horizon, r.names(peers)); err != nil {
		return 0, err
	}
	if empty {
		return 0, nil
	}
	wait, cancel := context.WithTimeout(ctx, heartbeat)
	defer cancel()
	memory, err := r.cfg.Ledger.Await(wait, flow.Background, job.Bytes())
	if err != nil {
		return 0, err
	}
	defer memory.Release()
	if disputed, err = job.Run(ctx); err == nil {
		// What the store was found to hold may be a write whose fsync is still pending.
		err = d.Sync(ctx)
	}
	return disputed, d.check(err)
}
