package replica

import (
	"cmp"
	"context"
	"errors"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/continuity"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/refill"
	"kestrelgrid.example/sluice/internal/storage/replica/split"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// A scan waits fetchTimeout for an edit that the replica has missed, and applyTimeout for its store.
const (
	fetchTimeout = 500 * time.Millisecond
	applyTimeout = 30 * time.Second
)

// Scan reads the written series, once the store has applied every entry that this replica knows to be committed.
// Two replicas know that of each write before it is confirmed, so any two scans have it between them.
// Its first record is an Edit, by which a leaf finds a replica that has missed one, or a process that was replaced,
// unless the leaf knows what it says.
// Scan fails with fault.Unavailable while the replica catches up.
func (r *Replica) Scan(ctx context.Context, req stream.Scan, filter selector.Filter) (stream.Source, error) {
	s := r.session.Load()
	awaitCut(ctx, s, req.Modulus)
	v, isBehind, err := s.readableView(req.Confirmed.Of(r.cfg.Self.Shard))
	if err != nil {
		if req.AllowUnconfirmed {
			return r.scanUnconfirmed(ctx, s, req, filter)
		}
		return nil, err
	}
	source, err := s.awaitScannable(ctx, v, req.MinEdit)
	if err != nil {
		return nil, err
	}
	return r.openScan(s, v, source, req, filter, isBehind)
}

// readableView returns the view by which the replica may answer a reader that has confirmed floor.
// It also reports whether the replica has yet to commit that entry.
func (s *session) readableView(floor stream.Entry) (_ *view, isBehind bool, _ error) {
	v := s.view.Load()
	if !v.readable || s.Ctx.Err() != nil || v.readSet[s.self] == 0 && v.Version >= raft.NamesNodes {
		return nil, false, s.notReady()
	}
	confirmed := s.lostEntry.check(v, floor)
	if confirmed == continuity.Unknown && floor.Term > v.Term {
		s.judgeLack(v, floor)
	}
	if s.lostEntry.stops(v) {
		return nil, false, errLacksConfirmed
	}
	return v, confirmed != continuity.Held, nil
}

// awaitScannable returns the store once it has applied all that v shows to be committed, and the entry minEdit.
func (s *session) awaitScannable(ctx context.Context, v *view, minEdit uint64) (*store.Store, error) {
	if minEdit > v.Commit.Index {
		if err := s.fetchThrough(ctx, minEdit); err != nil {
			return nil, err
		}
	}
	return s.awaitApplied(ctx, max(v.Commit.Index, minEdit, s.store.Load().Mended()))
}

// openScan reads a store that has applied all that v shows to be committed.
func (r *Replica) openScan(s *session, v *view, source *store.Store, req stream.Scan, filter selector.Filter, isBehind bool) (stream.Source, error) {
	held, t := source.Residue(), r.cfg.Nodes.Snapshot()
	if err := split.CheckModulus(t, r.cfg.Self.Shard, req.Modulus, held); err != nil {
		return nil, err
	}
	applied, lastEdit := source.Applied(), source.LastEdit() // before the scan opens, so that the scan shows them
	if lastEdit < req.MinEdit {
		return nil, fault.New(fault.Unavailable, "the replica's log has no edit at entry %d", req.MinEdit)
	}
	opened, err := source.Scan(req, filter)
	if err != nil {
		return nil, unavailable(err)
	}
	result := &scan{Source: opened, lender: s.lender, machineNodes: r.machineNodes}
	result.checkCut = func() error { return t.CheckModulus(held.Modulus, source.Residue()) }
	standing := s.standing(v, lastEdit, applied)
	if standing.IsBehind = isBehind; standing.Token() != req.KnownEdit {
		result.edit = stream.AppendStanding(nil, standing)
	}
	return result, nil
}

// standing returns what a reader needs to judge this replica beside another. v must be from before its store was read.
func (s *session) standing(v *view, lastEdit, applied uint64) stream.Standing {
	standing := stream.Standing{Edit: lastEdit, Joined: v.Joined, Applied: applied}
	for seat := range standing.Incarnations {
		standing.Incarnations[seat] = s.identities.known[seat].Load()
	}
	standing.Incarnations[s.self] = v.Incarnation
	if v.Version < raft.NamesNodes {
		return standing
	}
	standing.Shard, standing.History = s.cfg.Self.Shard, uint64(v.History.ID)
	for seat, voter := range v.readSet {
		standing.Voters[seat] = uint64(voter)
	}
	return standing
}

// fetchThrough asks the peers what is committed, and waits briefly until the replica knows that of index.
func (s *session) fetchThrough(ctx context.Context, index uint64) error {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	err := s.Post(ctx, func() {
		for _, peer := range raft.Peers(s.self) {
			s.node.Greet(peer)
		}
	})
	if err == nil {
		err = s.Await(ctx, func() bool { return s.view.Load().Commit.Index >= index })
	}
	if err != nil {
		return fault.New(fault.Unavailable, "the replica has missed a deletion or replacement")
	}
	return nil
}

// awaitApplied returns the store once it has applied index. It waits for a store that is slow, since all three
// may be, and a leaf tries a spare meanwhile. It does not wait for one that has failed or is being refilled.
func (s *session) awaitApplied(ctx context.Context, index uint64) (*store.Store, error) {
	source := s.store.Load()
	if source.Applied() >= index {
		return source, nil
	}
	ctx, cancel := context.WithTimeout(ctx, applyTimeout)
	defer cancel()
	_ = s.Await(ctx, func() bool { // the store's own index says how that ended
		source = s.store.Load()
		return source.Applied() >= index || s.applier.Failure() != nil || s.refiller.Progress() != nil
	})
	if source.Applied() < index {
		return nil, fault.New(fault.Unavailable, "the store is behind the log: %s", cmp.Or(s.waiting(), "it is slow"))
	}
	return source, nil
}

const (
	// largeScanBytes is the least that a scan must read for copies to yield to it.
	largeScanBytes   = 64 << 10
	usualSampleBytes = 2
)

type scan struct {
	stream.Source
	edit stream.Record // until it is sent
	// checkCut follows each record, and the end: after a cut, the store passes over the series that it has deleted.
	checkCut func() error
	// The lender hears of each largeScanBytes, as if all the machine's nodes had read as much, which they do for a large query.
	lender                *refill.Lender
	machineNodes, unnoted int
}

func (s *scan) Next() (stream.Record, error) {
	if edit := s.edit; edit != nil {
		s.edit = nil
		return edit, nil
	}
	record, err := s.Source.Next()
	if err = cmp.Or(s.checkCut(), err); err != nil {
		return nil, unavailable(err)
	}
	s.note(record.Kind(), len(record), record.Summary().Count)
	return record, nil
}

// Fill implements stream.Filler.
func (s *scan) Fill(dst []byte) stream.Batch {
	batch := stream.Fill(s.Source, dst)
	if batch.Last == nil || s.checkCut() != nil { // a cut is never undone, so Next fails too
		return stream.Batch{Bytes: dst}
	}
	s.note(batch.Last.Kind(), len(batch.Bytes)-len(dst), batch.Samples)
	return batch
}

// note counts some records of one kind.
func (s *scan) note(kind stream.Kind, bytes, samples int) {
	if kind == stream.Digest { // its reader would take the data from here, were there no copy
		bytes += samples * usualSampleBytes
	}
	if s.unnoted += bytes; s.unnoted >= largeScanBytes {
		s.lender.NoteScanned(s.unnoted * s.machineNodes)
		s.unnoted = 0
	}
}

// unavailable turns the store's failures into those on which a caller tries another replica.
func unavailable(err error) error {
	for _, passing := range [...]error{store.ErrCorrupt, store.ErrClosed, store.ErrFull, store.ErrOutOfStep} {
		if errors.Is(err, passing) {
			return fault.New(fault.Unavailable, "%v", err)
		}
	}
	return err
}
