package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/continuity"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/placer"
	"kestrelgrid.example/sluice/internal/storage/replica/datadir"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/recovery"
)

// A disk that no shard needs may still be the last copy of what an override or a rollback has given up. So before it
// is erased, its node shows an inventory to each shard that now has some of its series. Two voters of each must hold
// all of that. Otherwise the disk is kept. journal/proof-before-erasing.md has the reasons.

// holdsCall takes a holdsRequest, and returns a datadir.Proof. It fails while the replica cannot tell.
const holdsCall = "shard.holds"

// A node asks every proofPause, and keeps its disk after proofPatience: the shards may be waiting for it in another seat.
const proofPause, proofPatience = 500 * time.Millisecond, 10 * time.Second

// An inventory says what a store and its log hold.
type inventory struct {
	Series series.Residue
	// Line has the entries that are known to be committed. The log's Last one, and those that the store has Applied,
	// may be beyond that, and saved all the same.
	Line    raft.Line
	Last    raft.Position
	Applied uint64
	// Losses is how often the store has given up damaged samples.
	Losses uint64
	// Damaged is what it has set aside.
	Damaged recovery.DamagedExtent `json:",omitzero"`
}

func (i inventory) reach() uint64 { return max(i.Last.Index, i.Applied) }

func inventoryOf(s *session) inventory {
	v, own := s.view.Load(), s.store.Load()
	i := inventory{own.Residue(), v.Line(), v.Last, own.Applied(), own.Losses().Count, recovery.ReadDamaged(s.dir)}
	if h := s.heir.Load(); h != nil {
		i.Line = h.LineAt(i.Applied)
		if i.Series == s.cfg.Nodes.Snapshot().FirstResidue(s.cfg.Self.Shard) { // it is cut, but its entries are the parent's
			i.Series = series.Residue{Modulus: i.Series.Modulus / 2, Remainder: i.Series.Remainder % (i.Series.Modulus / 2)}
		}
	}
	return i
}

// heldBy compares it with a voter's log, and with the losses of that voter's store.
func (i inventory) heldBy(voter *raft.Status, losses uint64) continuity.Verdict {
	verdict := voter.Holds(i.Line)
	sure := i.Line.Last.Index
	if i.Last.Index > sure && voter.HoldsEntries(i.Last) == continuity.Held {
		sure = i.Last.Index
	}
	switch {
	case i.reach() == 0:
		return continuity.Held
	case i.Line.History.Founding == 0, losses > i.Losses, voter.Leaps.MayLieWithin(sure, i.reach()):
		return continuity.Diverged
	case verdict.MayBeLost():
		return verdict
	case voter.Commit.Index < max(sure, i.Applied):
		return continuity.Unknown
	default:
		return continuity.Held
	}
}

type holdsRequest struct {
	Disk inventory
	// Series are those that the asker takes the replica to have. After a split it must ask another shard too.
	Series series.Residue
}

func (r *Replica) answerHolds(_ *topology.Node, req holdsRequest) (datadir.Proof, error) {
	s := r.session.Load()
	if own := s.storeAt(s.Ctx, s.view.Load().Commit.Index).Residue(); own != req.Series {
		return datadir.Unproven, fault.New(fault.Unavailable, "it holds the series %v", own)
	}
	return vouchFor(s, req.Disk)
}

// vouchFor returns how much of a disk a session holds.
func vouchFor(s *session, disk inventory) (datadir.Proof, error) {
	if !s.isCurrent() || s.store.Load().Stats().DamagedFiles > 0 {
		return datadir.Unproven, s.notReady()
	}
	switch verdict := disk.heldBy(&s.view.Load().Status, s.countLosses()); {
	case verdict.MayBeLost():
		return datadir.Unproven, nil
	case verdict != continuity.Held:
		return datadir.Unproven, fault.New(fault.Unavailable, "its log is shorter")
	case s.hasHadLoss(), !disk.Damaged.IsHeldBy(&s.view.Load().Status):
		return datadir.EntriesHeld, nil
	default:
		return datadir.AllHeld, nil
	}
}

// prove returns how much of a session's disk other replicas hold. A store that is to be kept is then durable.
func prove(ctx context.Context, s *session) (datadir.Proof, error) {
	p := prover{session: s, disk: inventoryOf(s), shard: s.cfg.Self.Shard}
	if s.heir.Load() != nil {
		p.shard = s.cfg.Nodes.Snapshot().Parent(p.shard)
	}
	isEmpty := p.disk.reach() == 0
	if isEmpty && !s.dir.MayHave(datadir.DamagedDir) {
		return datadir.EntriesHeld, nil
	}
	proof := p.run(ctx)
	switch {
	case ctx.Err() != nil:
		return datadir.Unproven, ctx.Err()
	case isEmpty:
		return max(proof, datadir.EntriesHeld), nil
	case proof == datadir.Unproven && s.heir.Load() != nil: // no log has its latest entries
		return proof, s.store.Load().Flush(ctx)
	default:
		return proof, nil
	}
}

// A prover asks the shards about one disk.
type prover struct {
	*session
	disk inventory
	// shard is the one whose entries the disk has.
	shard int
}

func (p prover) run(ctx context.Context) datadir.Proof {
	ctx, cancel := context.WithTimeout(ctx, proofPatience)
	defer cancel()
	for {
		if proof, isFinal := p.askShards(ctx); isFinal || !timing.Sleep(ctx, proofPause) {
			return proof
		}
		_, _ = p.cfg.Placers.Do(ctx, placer.Request{Shard: topology.NoShard}) // it may bring a layout with other voters
	}
}

func (p prover) askShards(ctx context.Context) (_ datadir.Proof, isFinal bool) {
	t, proof := p.cfg.Nodes.Snapshot(), datadir.AllHeld
	for _, shard := range t.Placement().ShardsOf(p.disk.Series) {
		answers := p.askVoters(ctx, t, shard)
		if isDenied := slices.Contains(answers, datadir.Unproven); isDenied || len(answers) < raft.Size-1 {
			return datadir.Unproven, isDenied
		}
		proof = min(proof, slices.Min(answers))
	}
	if isSame, err := p.isOfSameSplit(ctx); !isSame {
		return datadir.Unproven, err == nil
	}
	return proof, true
}

// isOfSameSplit reports whether the disk's shard is the one that has its number now. After a rollback it may have been
// split off again, and its voters take any entry from before that for their parent's.
func (p prover) isOfSameSplit(ctx context.Context) (bool, error) {
	if p.shard < p.cfg.Nodes.Snapshot().FirstShards() {
		return true, nil
	}
	reply, err := p.cfg.Placers.Do(ctx, placer.Request{Shard: p.shard})
	_, isAncestor := reply.Row.Continues(p.disk.Line.In)
	return err == nil && (isAncestor || reply.Row.IsCurrent(p.disk.Line.In)), err
}

func (p prover) askVoters(ctx context.Context, t *topology.Topology, shard int) (answers []datadir.Proof) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var (
		calls sync.WaitGroup
		mu    sync.Mutex
		req   = holdsRequest{p.disk, t.Placement().Residue(shard)}
	)
	for _, node := range t.Replicas(shard) {
		if node.Is(p.cfg.Self) {
			continue
		}
		calls.Go(func() {
			if proof, err := wire.CallJSON[datadir.Proof](ctx, p.cfg.Network, node, holdsCall, req); err == nil {
				mu.Lock()
				defer mu.Unlock()
				answers = append(answers, proof)
			}
		})
	}
	calls.Wait()
	return answers
}

// isHeldByPeer reports whether a peer's log continues all that a folder in datadir.DamagedDir may hold.
func isHeldByPeer(ctx context.Context, s *session, folder string, peer int) bool {
	var damaged recovery.DamagedExtent
	damaged.Add(s.dir, folder)
	log, err := s.messenger.askStatus(ctx, peer)
	if own := s.view.Load(); log.Leaps == raft.UnknownLeaps && log.Commit.Term == own.Commit.Term {
		log.Leaps = own.Leaps // a greeting may leave them out, and one term has one line of them
	}
	return err == nil && !s.hasHadLoss() && damaged.IsHeldBy(&log)
}
