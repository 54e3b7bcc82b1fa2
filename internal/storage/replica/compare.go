package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// Checksums show that a file is as it was written, but not that it was written right. So the scrub
// also compares each replica's samples with its peers', a slice at a time, while writes go on.
//
// A replica tallies a slice, and has the peer tally it once that has applied as much. If the two differ, it tallies
// again, once it has applied as much as the peer. Unless an edit came between its own two tallies, samples were only
// added. So the peer's count must lie between them, and where it equals one, so must its sum.
const (
	// slicePieces keeps a tally to some milliseconds, so that few meet an edit.
	slicePieces  = 32 << 10
	compareTries = 3
)

// tallyCall takes a tallyRequest, and returns a store.Tally. It is new in version 3.
const tallyCall = "shard.tally"

var errEdited = errors.New("an edit came during the comparison")

// A tallyRequest asks for the store.Tally of a slice, as of the entry Applied or a later one.
type tallyRequest struct {
	Slice   store.Slice
	Applied uint64
}

// compareSome compares the pass's next slices, and reports whether those were the last.
func (s *session) compareSome(source *store.Store, pass *scrubPass) (finished bool) {
	for range scrubSlices {
		slice := *pass.Slice
		for _, peer := range raft.Peers(s.self) {
			s.compareWith(peer, source, &slice, pass)
		}
		next, found := source.NextSlice(slice)
		if !found {
			s.endComparison(pass)
			return true
		}
		pass.Slice = &next
		if len(next.After) > 0 { // that was a large one
			break
		}
	}
	return false
}

// compareWith may shorten the slice.
func (s *session) compareWith(peer int, source *store.Store, slice *store.Slice, pass *scrubPass) {
	if pass.Differences[peer] != nil || pass.Silent[peer] {
		return
	}
	same, err := false, errEdited
	for tries := 0; errors.Is(err, errEdited) && tries < compareTries; tries++ {
		same, err = s.compare(peerStore{s, peer}, source, slice)
	}
	switch {
	case err != nil:
		pass.Doubts[peer], pass.Silent[peer] = true, errors.Is(err, context.DeadlineExceeded)
	case !same:
		s.cfg.Log.Error("the replica's samples differ from a peer's", "peer", s.name(peer), "slice", slice)
		pass.Differences[peer] = new(*slice)
		s.mending.differences[peer].Store(pass.Differences[peer])
	}
}

// endComparison forgets a difference only after a whole pass without one.
func (s *session) endComparison(pass *scrubPass) {
	for peer, found := range pass.Differences {
		if found != nil || !pass.Doubts[peer] {
			s.mending.differences[peer].Store(found)
		}
	}
}

func (s *session) compare(peer peerStore, source *store.Store, slice *store.Slice) (same bool, _ error) {
	if err := peer.check(); err != nil {
		return false, err
	}
	removal := source.LastRemoval()
	before, err := s.tally(s.ctx, slice, 0, slicePieces)
	if err != nil {
		return false, err
	}
	var theirs store.Tally
	reply, err := peer.call(s.ctx, tallyCall, tallyRequest{*slice, before.Reach})
	if err == nil {
		err = json.Unmarshal(reply, &theirs)
	}
	if err != nil || theirs.Agrees(before) {
		return err == nil, err
	}
	after, err := s.tally(s.ctx, slice, theirs.Reach, 0)
	switch {
	case err != nil:
		return false, err
	case source != s.store.Load() || source.LastRemoval() != removal:
		return false, errEdited
	}
	return theirs.Agrees(after) || before.Samples < theirs.Samples && theirs.Samples < after.Samples, nil
}

// tally is Store.Tally as of the entry applied or a later one. A replica that has not caught up has nothing to compare.
func (s *session) tally(ctx context.Context, slice *store.Slice, applied uint64, maxPieces int) (store.Tally, error) {
	if !s.Ready() {
		return store.Tally{}, s.notReady()
	}
	source := s.stepUpTo(ctx, applied)
	if source.Applied() < applied {
		return store.Tally{}, store.ErrOutOfStep
	}
	memory, err := s.cfg.Ledger.Await(ctx, flow.Background, store.ScanBytes)
	if err != nil {
		return store.Tally{}, err
	}
	defer memory.Release()
	return source.Tally(ctx, slice, maxPieces)
}

func (s *session) answerTally(ctx context.Context, _ int, encoded []byte) ([]byte, error) {
	var req tallyRequest
	if err := json.Unmarshal(encoded, &req); err != nil {
		return nil, fault.New(fault.BadRequest, "malformed request for a tally")
	}
	tally, err := s.tally(ctx, &req.Slice, req.Applied, 0)
	if err != nil {
		return nil, fault.New(fault.Unavailable, "%v", err)
	}
	return json.Marshal(tally)
}

// differences says from which peers the replica's samples differ, and where they first do.
func (s *session) differences() (all []string) {
	for _, peer := range raft.Peers(s.self) {
		if slice := s.mending.differences[peer].Load(); slice != nil {
			all = append(all, fmt.Sprintf("from %s in %v", s.name(peer), slice))
		}
	}
	return all
}
