package replica

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/withdrawal"
	"kestrelgrid.example/sluice/internal/storage/replica/apply"
	"kestrelgrid.example/sluice/internal/storage/replica/eventloop"
	"kestrelgrid.example/sluice/internal/storage/replica/intent"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/replica/wal"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
)

// A leader appends commands in rounds: it syncs all that wait, sends them, and starts the next round once
// a follower has committed them. So a lone write leaves at once, and many share a sync and two messages.
//
// A slow sync means that the disk gets more syncs than it can do, perhaps because thousands of logs share it.
// So while commands keep gathering, the leader rests between rounds for pacePerSync times its last sync.
const (
	pacePerSync = 4
	maxPace     = 250 * time.Millisecond
)

// A proposal is a command on its way into the log.
type proposal struct {
	// Samples come as a verdict, and anything else as a command.
	command []byte
	verdict *verdict.Verdict
	// request is the call that the command was made from, or nil if it is the leader's own.
	request *wire.WriteRequest
	// term, if not 0, is the only one in which the command may be appended.
	term uint64
	// frees says that the command may free space, and so may use what a full disk holds back.
	frees bool
	// startBy is until when the command may wait for others to join its round.
	startBy time.Time
	// isRetry says that an earlier verdict on the request was stale.
	isRetry bool
	// screening has what its samples do to open intents, and lastTime is what its own intent allowed a deletion.
	screening *intent.Screening
	lastTime  int64
	// showItems shows its samples to a further screening. If they meet an intent there, mayScreenAgain makes the proposal
	// stale, since a new verdict can tell their keys, and defer those of a plain write.
	showItems      func(*intent.Screening)
	mayScreenAgain bool

	size     int // of either, before any recheck
	position raft.Position
	done     chan result
}

// conclude takes the outcome of the proposal's entry.
func (p *proposal) conclude(o apply.Outcome) {
	switch {
	case o.Err != nil:
		p.done <- result{err: o.Err}
	case o.Replaced:
		p.done <- result{outcome: wire.NotLeader}
	default:
		p.done <- result{outcome: wire.Saved, position: p.position, isStale: o.Stale}
	}
}

// A result is what became of a proposal.
type result struct {
	outcome wire.Outcome
	// position is that of the entry, for wire.Saved.
	position raft.Position
	// isStale says that the proposal had no effect, and must be made again once the store has applied position.
	isStale bool
	// refused and epoch are for wire.Withdrawn.
	refused []withdrawal.Attempt
	epoch   uint64
	// lapsed is for wire.Lapsed.
	lapsed []wire.IntentID
	// err says that the outcome is unknown, but for the exceptions that wire.Write names.
	err error
}

func (r result) reply() wire.WriteReply {
	return wire.WriteReply{Outcome: r.outcome, Position: wire.Position(r.position), Refused: r.refused, Epoch: r.epoch, Intents: r.lapsed}
}

// A queue holds the proposals that wait for a round.
type queue struct {
	turns   turns
	intents intent.Book
	// pending has the entries that a verdict may have missed.
	pending     verdict.Pending
	isSpareUsed [2]atomic.Bool // see reserve

	mu      sync.Mutex
	waiting []*proposal
	bytes   int
	// startBy is the earliest of the proposals that have waited since the queue was last empty.
	startBy time.Time
	// wakeAt is the size at which the loop must be woken. It looks at the queue anyway when a round ends.
	wakeAt int
}

// rounds is the loop's side of the proposals.
type rounds struct {
	// term is that in which this replica last led. No round starts until the store has applied gate:
	// the leader's first entry, or its latest edit or withdrawal. So the store always knows the log's last of each.
	term, gate uint64
	history    raft.HistoryID // of that term
	// current says that the replica leads, and that the store had applied gate when the loop's step began.
	current bool
	// shared says that commands gather. Then the next round rests first, unless it is full.
	shared bool
	// began is when the last round did.
	began time.Time
}

// propose returns once p has been applied, or has been refused.
func (s *session) propose(ctx context.Context, p *proposal) (result, error) {
	p.done, p.size = make(chan result, 1), len(p.command)
	if p.verdict != nil {
		p.size = p.verdict.Size()
	}
	if s.queue.add(p) {
		s.Wake()
	}
	r, err := eventloop.Receive(ctx, s.Loop, p.done)
	if err != nil {
		s.queue.withdraw(p)
		return result{}, err
	}
	if r.outcome == wire.Saved {
		// A deposed leader may be the only one to know of the commit, and readers need two that do.
		err = s.Await(ctx, func() bool { return s.view.Load().confirmed >= p.position.Index })
	}
	return r, cmp.Or(r.err, err)
}

// proposeOwn saves a command of the leader's own, which is right only in the given term.
func (s *session) proposeOwn(ctx context.Context, term uint64, command []byte) error {
	r, err := s.propose(ctx, &proposal{command: command, term: term, frees: true})
	if err == nil && r.outcome != wire.Saved {
		return fault.New(fault.Unavailable, "the replica no longer leads, or its disk is full")
	}
	return err
}

// proposeFirst appends a command of the leader's own, if there is room. No round starts until the store has applied it.
func (s *session) proposeFirst(command []byte) {
	if s.log.Reserve(wal.RecordBytes(raft.Entry{Data: command})) {
		s.rounds.gate, s.rounds.current = s.queue.appendCommand(s.node, command).Index, false
	}
}

// appendCommand and appendVerdict are the only ways into a leader's log, since q.pending must know of every entry.
func (q *queue) appendCommand(node *raft.Node, command []byte) raft.Position {
	position := node.Propose(command)
	q.pending.Note(position.Index, command)
	return position
}

// appendVerdict sets the command and the position of a proposal, or else fails with verdict.ErrStale.
func (q *queue) appendVerdict(node *raft.Node, p *proposal) error {
	status := node.Status()
	if err := q.pending.Admit(status.Last.Index+1, p.verdict); err != nil {
		return err
	}
	p.command = p.verdict.Command(status.Version >= raft.NamesNodes)
	p.position = node.Propose(p.command)
	return nil
}

func (q *queue) add(p *proposal) (wake bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting = append(q.waiting, p)
	q.bytes += p.size
	sooner := len(q.waiting) == 1 || p.startBy.Before(q.startBy)
	if sooner {
		q.startBy = p.startBy
	}
	return sooner || q.wakeAt > 0 && q.bytes >= q.wakeAt
}

func (q *queue) withdraw(p *proposal) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if i := slices.Index(q.waiting, p); i >= 0 {
		q.waiting = slices.Delete(q.waiting, i, i+1)
		q.bytes -= p.size
	}
}

// size returns how many proposals wait, their bytes, and when the first is due.
// It has the loop woken when the bytes reach wakeAt.
func (q *queue) size(wakeAt int) (count, bytes int, startBy time.Time) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.wakeAt = wakeAt
	return len(q.waiting), q.bytes, q.startBy
}

// pop takes the first proposal, unless its command is larger than maxBytes.
func (q *queue) pop(maxBytes int) *proposal {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.waiting) == 0 || q.waiting[0].size > maxBytes {
		return nil
	}
	p := q.waiting[0]
	q.waiting[0], q.waiting = nil, q.waiting[1:]
	q.bytes -= p.size
	return p
}

// checkGate sets rounds.current.
func (s *session) checkGate() {
	r, status := &s.rounds, s.node.Status()
	if status.Role == raft.Leader && (r.term != status.Term || r.history != status.History.ID) {
		r.term, r.history, r.gate = status.Term, status.History.ID, status.Last.Index
		s.queue.pending.Lead(r.gate, int(logMemory(s.cfg.Memory)/4))
	}
	r.current = status.Role == raft.Leader && s.store.Load().Applied() >= r.gate
}

// startRound appends the proposals that wait, if it is time.
func (s *session) startRound() {
	r, status := &s.rounds, s.node.Status()
	if status.Role != raft.Leader {
		for p := s.queue.pop(math.MaxInt); p != nil; p = s.queue.pop(math.MaxInt) {
			p.done <- result{outcome: wire.NotLeader}
		}
		return
	}
	fullBytes := s.cfg.limits.batchBytes / 4
	count, bytes, startBy := s.queue.size(fullBytes)
	if count == 0 || !r.current || s.decided.Pause || s.cutter.IsPausing {
		return
	}
	if s.applier.Fed() < status.Last.Index {
		r.shared = true
		return
	}
	if bytes < fullBytes && !s.Due(startBy) {
		return
	}
	if r.shared && bytes < fullBytes && !s.Due(r.began.Add(min(pacePerSync*s.syncTime, maxPace))) {
		return
	}
	if s.room.check(); s.room.awaitsSeal(status.Commit.Index, bytes) && s.applier.Failure() == nil {
		return
	}
	r.shared, r.began = count > 1, s.Now

	for taken := 0; taken < s.cfg.limits.batchBytes; {
		room := s.cfg.limits.batchBytes - taken
		if taken == 0 {
			room = math.MaxInt
		}
		p := s.queue.pop(room)
		if p == nil {
			return
		}
		size := wal.RecordBytes(raft.Entry{}) + p.size
		if refusal, refused := s.refuse(p, taken+size); refused {
			p.done <- refusal
			continue
		}
		missed := p.screenMissed()
		if p.mayScreenAgain && missed.HasMet() {
			p.done <- result{position: s.node.Status().Last, isStale: true}
			continue
		}
		if p.verdict == nil {
			p.position = s.queue.appendCommand(s.node, p.command)
		} else if err := s.queue.appendVerdict(s.node, p); errors.Is(err, verdict.ErrStale) {
			p.done <- result{position: s.node.Status().Last, isStale: true}
			continue
		} else if err != nil {
			p.done <- result{err: refusal(err)}
			continue
		}
		taken += size
		p.screening.Apply()
		missed.Apply()
		s.applier.Expect(p.position, p.conclude)
		if store.IsEdit(p.command) || store.IsWithdrawal(p.command) {
			r.gate = p.position.Index
			return
		}
	}
}

// refuse says why p may not join a round that would then take so many bytes of the disk.
func (s *session) refuse(p *proposal, bytes int) (_ result, refused bool) {
	if p.term != 0 && p.term != s.rounds.term {
		return result{outcome: wire.NotLeader}, true
	}
	if p.request != nil {
		if refusal, refused := s.refuseLate(p.request); refused {
			return refusal, true
		}
		// The store has every saved edit by now. So this one was lost, and would shield any late copy.
		if known, isCurrent := s.view.Load().knownEdits(p.request); isCurrent && known > s.store.Load().LastEdit() {
			return result{outcome: wire.EditSince}, true
		}
		if p.request.Kind == wire.Delete && p.lastTime != s.queue.intents.LastTime(p.request.Parts) { // a write has shortened it
			return result{position: s.node.Status().Last, isStale: true}, true
		}
	}
	if store.IsWithdrawal(p.command) { // a deletion may have to wait for one, but it frees nothing itself
		bytes += s.log.DeletionBytes()
	}
	err := s.room.refuseRound(bytes, p.frees)
	if err != nil {
		s.Wake() // to hand over
	}
	return result{outcome: wire.Busy, err: err}, err != nil
}
