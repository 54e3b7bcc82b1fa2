package scrub

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/peer"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
)

// Checksums show that a file is as it was written, but not that it was written right. So the scrub
// also compares each replica's samples with its peers', a slice at a time, while writes go on.
//
// A replica tallies a slice, and has the peer tally it once that has applied as much. If the two differ, it tallies
// again, once it has applied as much as the peer. Unless an edit came between its own two tallies, samples were only
// added. So the peer's count must lie between them, and where it equals one, so must its sum.
const (
	// SlicePieces keeps a tally to some milliseconds, so that few meet an edit.
	SlicePieces  = 8 << 10
	compareTries = 3
	// StepSlices bounds the small slices that a step compares. The replica then rests restPerTally times as long as it
	// has tallied. It tallies as much again for its peers, so all that takes a thousandth of a core.
	StepSlices   = 16
	restPerTally = 2000
	maxTallyRest = time.Hour
)

// TallyCall takes a tallyRequest, and returns a repair.Tally.
const TallyCall = "shard.tally"

const tallyTimeout = 30 * time.Second

// A Comparer compares a replica's samples with its peers'. Any goroutine may use it.
type Comparer struct {
	Store  *datadir.Store
	Peers  peer.Set
	Ledger *flow.Ledger
	Log    *slog.Logger
	// StoreAt waits briefly until the store has applied an entry, and returns the store either way.
	StoreAt func(ctx context.Context, index uint64) *store.Store
	// CheckReady fails unless the replica is current, and knows of no damage.
	CheckReady func() error
	// CountLosses returns how often the store has given up damaged samples.
	CountLosses func() uint64

	// differences holds, for each peer, where its samples were found not to be this replica's.
	differences [raft.Size]atomic.Pointer[repair.Slice]
}

var errEdited = errors.New("an edit came during the comparison")

// A tallyRequest asks for the repair.Tally of a slice, as of the entry Applied or a later one.
type tallyRequest struct {
	Slice   repair.Slice
	Applied uint64
}

// A comparison is one pass over all slices.
type comparison struct {
	// Slice is the next, or nil at the start.
	Slice *repair.Slice `json:",omitzero"`
	// Differences are those that this pass has found, and Doubts says with which peers it could not compare all.
	Differences [raft.Size]*repair.Slice
	Doubts      [raft.Size]bool
	// Silent peers have let a call time out. Waiting for them at each slice would hold up the rest.
	Silent [raft.Size]bool

	// busy is how long the last step has tallied.
	busy time.Duration
}

// withoutKeys widens the slices to all series. A key in a file would stay on the disk after its series was deleted.
func (c comparison) withoutKeys() comparison {
	widen := func(s *repair.Slice) *repair.Slice {
		if s == nil {
			return nil
		}
		return &repair.Slice{Start: s.Start, End: s.End}
	}
	c.Slice = widen(c.Slice)
	for slot, found := range c.Differences {
		c.Differences[slot] = widen(found)
	}
	return c
}

// Run goes over the store again and again, until ctx ends. Hundreds of replicas may start
// together on one machine, so each begins at a moment of its own, and mostly rests.
func (c *Comparer) Run(ctx context.Context) {
	pass := datadir.ReadNote[comparison](c.Store.Dir, compareNote)
	dice := series.Mix(uint64(c.Store.Identity.Shard*raft.Size + c.Store.Identity.Replica))
	for pause := Step + time.Duration(dice%uint64(MinRest)); timing.Sleep(ctx, pause); {
		if pause = MinRest; c.CheckReady() != nil {
			continue
		}
		resumed := pass.Slice != nil
		finished := c.compareSome(ctx, c.Store.Load(), &pass)
		pause, pass.busy = min(max(restPerTally*pass.busy, Step), maxTallyRest), 0
		if finished {
			pause, pass = pause+MinRest, comparison{}
		}
		if resumed || !finished {
			c.Store.Dir.JotNote(compareNote, pass.withoutKeys())
		}
	}
}

// compareSome compares the pass's next slices, and reports whether those were the last.
func (c *Comparer) compareSome(ctx context.Context, source *store.Store, pass *comparison) (finished bool) {
	if pass.Slice == nil {
		pass.Slice = new(source.Repair.FirstSlice())
	}
	for range StepSlices {
		slice := *pass.Slice
		for _, slot := range raft.Peers(c.Store.Identity.Replica) {
			c.compareWith(ctx, slot, source, &slice, pass)
		}
		next, found := source.Repair.NextSlice(slice)
		if !found {
			c.endComparison(pass)
			return true
		}
		pass.Slice = &next
		if restPerTally*pass.busy > Step {
			break
		}
	}
	return false
}

// compareWith may shorten the slice.
func (c *Comparer) compareWith(ctx context.Context, slot int, source *store.Store, slice *repair.Slice, pass *comparison) {
	if pass.Differences[slot] != nil || pass.Silent[slot] {
		return
	}
	same, err := false, errEdited
	for tries := 0; errors.Is(err, errEdited) && tries < compareTries; tries++ {
		same, err = c.compare(ctx, slot, source, slice, &pass.busy)
	}
	switch {
	case err != nil:
		pass.Doubts[slot], pass.Silent[slot] = true, errors.Is(err, context.DeadlineExceeded)
	case !same:
		c.Log.Error("the replica's samples differ from a peer's", "peer", c.Peers.Name(slot), "slice", slice)
		pass.Differences[slot] = new(*slice)
		c.differences[slot].Store(pass.Differences[slot])
	}
}

// endComparison forgets a difference only after a whole pass without one.
func (c *Comparer) endComparison(pass *comparison) {
	for slot, found := range pass.Differences {
		if found != nil || !pass.Doubts[slot] {
			c.differences[slot].Store(found)
		}
	}
}

func (c *Comparer) compare(ctx context.Context, slot int, source *store.Store, slice *repair.Slice, busy *time.Duration) (same bool, _ error) {
	if err := c.Peers.Check(slot); err != nil {
		return false, err
	}
	removal, losses, began := source.LastRemoval(), c.CountLosses(), time.Now()
	before, err := c.tally(ctx, slice, 0, SlicePieces)
	took := time.Since(began)
	*busy += took
	if err != nil {
		return false, err
	}
	var theirs repair.Tally
	reply, err := peer.Ask(ctx, c.Peers, slot, TallyCall, tallyRequest{*slice, before.Reach}, tallyTimeout)
	if err == nil {
		err = json.Unmarshal(reply, &theirs)
	}
	if err != nil || theirs.Agrees(before) {
		return err == nil, err
	}
	*busy += took
	after, err := c.tally(ctx, slice, theirs.Reach, 0)
	switch {
	case err != nil:
		return false, err
	case source != c.Store.Load() || source.LastRemoval() != removal || c.CountLosses() != losses:
		return false, errEdited
	}
	return theirs.Agrees(after) || before.Samples < theirs.Samples && theirs.Samples < after.Samples, nil
}

// tally is Store.Tally as of the entry applied or a later one. A replica that is not ready has nothing to compare:
// a tally counts unreadable chunks too, and a peer may have given those up already.
func (c *Comparer) tally(ctx context.Context, slice *repair.Slice, applied uint64, maxPieces int) (repair.Tally, error) {
	if err := c.CheckReady(); err != nil {
		return repair.Tally{}, err
	}
	source := c.StoreAt(ctx, applied)
	if source.Applied() < applied {
		return repair.Tally{}, store.ErrOutOfStep
	}
	memory, err := c.Ledger.Await(ctx, flow.Background, store.ScanBytes)
	if err != nil {
		return repair.Tally{}, err
	}
	defer memory.Release()
	return source.Repair.Tally(ctx, slice, maxPieces)
}

// Answer answers TallyCall.
func (c *Comparer) Answer(ctx context.Context, encoded []byte) ([]byte, error) {
	var req tallyRequest
	if err := json.Unmarshal(encoded, &req); err != nil {
		return nil, fault.New(fault.BadRequest, "malformed request for a tally")
	}
	tally, err := c.tally(ctx, &req.Slice, req.Applied, 0)
	if err != nil {
		return nil, fault.New(fault.Unavailable, "%v", err)
	}
	return json.Marshal(tally)
}

// Differences says from which peers the replica's samples differ, and where they first do.
func (c *Comparer) Differences() (all []string) {
	for _, slot := range raft.Peers(c.Store.Identity.Replica) {
		if slice := c.differences[slot].Load(); slice != nil {
			all = append(all, fmt.Sprintf("from %s in %v", c.Peers.Name(slot), slice))
		}
	}
	return all
}
