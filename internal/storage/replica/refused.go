package replica

import (
	"context"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// The log holds a write, and not its outcome. A store that applies one after an operator has given up damaged samples
// cannot tell which of its values those had refused. So the leader logs conflicts before it reports them,
// and such a store looks ahead for that entry.

// maxRefusedMemory bounds each set of refused samples that a replica keeps, but for its latest addition.
const maxRefusedMemory = 1 << 20

// unlogged holds the conflicts that the store has met, until it applies their record. Followers keep them too:
// one may come to lead and refuse the repeat of a write, whose first copy must stay refused as well.
type unlogged struct {
	// logging says that some write is logging them, for all that wait.
	logging atomic.Bool

	mu      sync.Mutex
	samples store.Refused
}

// noteRefused follows the application of an entry.
func (s *session) noteRefused(e raft.Entry, outcome store.Result) {
	u := &s.unlogged
	u.mu.Lock()
	defer u.mu.Unlock()
	if outcome.Conflicts != nil && s.uses(version4) && !outcome.Unsure {
		if u.samples.Bytes() > maxRefusedMemory { // the writes of an earlier release never get a record
			u.samples = store.Refused{}
		}
		u.samples.Add(outcome.Conflicts)
	}
	u.samples.Remove(store.RefusedBy(e.Data))
}

// forgetRefused follows a refill, whose store may be of another history.
func (s *session) forgetRefused() {
	u := &s.unlogged
	u.mu.Lock()
	defer u.mu.Unlock()
	u.samples, s.ahead = store.Refused{}, lookahead{}
}

// next returns the command that logs the first samples, or nil once none of wanted is left.
func (u *unlogged) next(wanted *store.Refused) ([]byte, error) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !u.samples.Meets(wanted) {
		return nil, nil
	}
	return u.samples.Command()
}

// logRefused returns once the log records a write's conflicts and all earlier ones, or the replica cannot log them.
// The write is answered then too, or a mere handover would fail it. The next record has its conflicts.
func (s *session) logRefused(ctx context.Context, conflicts *store.Refused) error {
	u := &s.unlogged
	if s.await(ctx, func() bool { return u.logging.CompareAndSwap(false, true) }) != nil {
		return ctx.Err()
	}
	defer s.changed.fire()
	defer u.logging.Store(false)
	for {
		command, err := u.next(conflicts)
		if command == nil || err != nil {
			return err
		}
		if r, err := s.propose(ctx, &proposal{command: command}); err != nil || r.outcome != wire.Saved {
			return ctx.Err()
		}
	}
}

// A lookahead holds the refused samples that the log records after the store's last entry.
type lookahead struct {
	samples store.Refused
	// through is the last committed entry that has been read.
	through uint64
}

// refusedAhead returns what the log records after an entry, or nil if the store has given up nothing before its time.
// It reads uncommitted entries too, since after a restart the replica may not know how far the commit is.
func (s *session) refusedAhead(index uint64) (*store.Refused, error) {
	ahead := &s.ahead
	if !s.isAheadByALoss() && !s.holdsUpPeers() {
		*ahead = lookahead{}
		return nil, nil
	}
	ahead.samples.DropBefore(index)
	read := max(ahead.through, index)
	for v := s.view.Load(); read < v.Last.Index && ahead.samples.Bytes() <= maxRefusedMemory; {
		entries, err := s.readAfter(read)
		if err != nil {
			return nil, err
		}
		read++ // also past one that is damaged, which has the store refilled
		for _, e := range entries {
			ahead.samples.Add(store.RefusedBy(e.Data))
			read = e.Index
		}
		ahead.through = min(read, v.Commit.Index)
	}
	return &ahead.samples, nil
}

// readAfter has the loop read a batch of the entries after an index, if the log has any.
func (s *session) readAfter(index uint64) ([]raft.Entry, error) {
	return ask(s.ctx, s.loop, func() func() []raft.Entry {
		entries := s.entries.Read(max(index, s.node.Base())+1, s.node.Status().Last.Index)
		return func() []raft.Entry { return entries }
	})
}
