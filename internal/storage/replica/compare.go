package replica

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/series"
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
	slicePieces  = 8 << 10
	compareTries = 3
	// A step compares up to stepSlices small slices. The replica then rests restPerTally times as long as it
	// has tallied. It tallies as much again for its peers, so all that takes a thousandth of a core.
	stepSlices   = 16
	restPerTally = 2000
	maxTallyRest = time.Hour
)

// tallyCall takes a tallyRequest, and returns a store.Tally. It is new in version 3.
const tallyCall = "shard.tally"

var errEdited = errors.New("an edit came during the comparison")

// A tallyRequest asks for the store.Tally of a slice, as of the entry Applied or a later one.
type tallyRequest struct {
	Slice   store.Slice
	Applied uint64
}

// A comparison is one pass over all slices.
type comparison struct {
	// Slice is the next, or nil at the start.
	Slice *store.Slice `json:",omitzero"`
	// Differences are those that this pass has found, and Doubts says with which peers it could not compare all.
	Differences [raft.Size]*store.Slice
	Doubts      [raft.Size]bool
	// Silent peers have let a call time out. Waiting for them at each slice would hold up the rest.
	Silent [raft.Size]bool

	// busy is how long the last step has tallied.
	busy time.Duration
}

// withoutKeys widens the slices to all series. A key in a file would stay on the disk after its series was deleted.
func (c comparison) withoutKeys() comparison {
	widen := func(s *store.Slice) *store.Slice {
		if s == nil {
			return nil
		}
		return &store.Slice{Start: s.Start, End: s.End}
	}
	c.Slice = widen(c.Slice)
	for peer, found := range c.Differences {
		c.Differences[peer] = widen(found)
	}
	return c
}

// compareWithPeers goes over the store again and again. Hundreds of replicas may start
// together on one machine, so each begins at a moment of its own, and mostly rests.
func (s *session) compareWithPeers() {
	pass := loadProgress[comparison](s, compareFile)
	dice := series.Mix(uint64(s.cfg.Self.Shard*raft.Size + s.self))
	for pause := scrubStep + time.Duration(dice%uint64(minRest)); timing.Sleep(s.ctx, pause); {
		if pause = minRest; !s.uses(version3) || !s.isReady() {
			continue
		}
		resumed := pass.Slice != nil
		finished := s.compareSome(s.store.Load(), &pass)
		pause, pass.busy = min(max(restPerTally*pass.busy, scrubStep), maxTallyRest), 0
		if finished {
			pause, pass = pause+minRest, comparison{}
		}
		if resumed || !finished {
			s.saveProgress(compareFile, pass.withoutKeys())
		}
	}
}

// compareSome compares the pass's next slices, and reports whether those were the last.
func (s *session) compareSome(source *store.Store, pass *comparison) (finished bool) {
	if pass.Slice == nil {
		pass.Slice = new(source.FirstSlice())
	}
	for range stepSlices {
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
		if restPerTally*pass.busy > scrubStep {
			break
		}
	}
	return false
}

// compareWith may shorten the slice.
func (s *session) compareWith(peer int, source *store.Store, slice *store.Slice, pass *comparison) {
	if pass.Differences[peer] != nil || pass.Silent[peer] {
		return
	}
	same, err := false, errEdited
	for tries := 0; errors.Is(err, errEdited) && tries < compareTries; tries++ {
		same, err = s.compare(peerStore{s, peer}, source, slice, &pass.busy)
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
func (s *session) endComparison(pass *comparison) {
	for peer, found := range pass.Differences {
		if found != nil || !pass.Doubts[peer] {
			s.mending.differences[peer].Store(found)
		}
	}
}

func (s *session) compare(peer peerStore, source *store.Store, slice *store.Slice, busy *time.Duration) (same bool, _ error) {
	if err := peer.check(); err != nil {
		return false, err
	}
	removal, losses, began := source.LastRemoval(), s.countLosses(), time.Now()
	before, err := s.tally(s.ctx, slice, 0, slicePieces)
	took := time.Since(began)
	*busy += took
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
	*busy += took
	after, err := s.tally(s.ctx, slice, theirs.Reach, 0)
	switch {
	case err != nil:
		return false, err
	case source != s.store.Load() || source.LastRemoval() != removal || s.countLosses() != losses:
		return false, errEdited
	}
	return theirs.Agrees(after) || before.Samples < theirs.Samples && theirs.Samples < after.Samples, nil
}

// tally is Store.Tally as of the entry applied or a later one. A replica that is not ready has nothing to compare:
// a tally counts unreadable chunks too, and a peer may have given those up already.
func (s *session) tally(ctx context.Context, slice *store.Slice, applied uint64, maxPieces int) (store.Tally, error) {
	if !s.isReady() {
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
