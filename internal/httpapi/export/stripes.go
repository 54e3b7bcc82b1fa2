package export

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/native"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
)

// A stripe is one of a native export's connections.
type stripe struct {
	out     *respond.Writer
	span    result.Span // of the frame at hand
	history *history
}

func (n *nativeExport) newStripe(out *respond.Writer) *stripe {
	return &stripe{out: out, history: newHistory(n.Ledger, n.histories)}
}

// stripes holds the connections of one export.
type stripes struct {
	running sync.WaitGroup // all but the first

	mu           sync.Mutex
	members      map[*stripe]struct{}
	active, keep int // connections that take frames, and how many of them the client wants
	closed       bool
	err          error // the first with which a joined stripe ended
}

func (s *stripes) begin(first *stripe) {
	s.members, s.active = map[*stripe]struct{}{first: {}}, 1
}

// join adds a stripe if there is room. The caller then calls leave.
func (s *stripes) join(member *stripe) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || s.active == native.MaxStripes {
		return false
	}
	for other := range s.members {
		if other.history.isExpired() {
			delete(s.members, other)
		}
	}
	s.members[member] = struct{}{}
	s.active, s.keep = s.active+1, native.MaxStripes
	s.running.Add(1)
	return true
}

// leave notes how a joined stripe has ended. Its last frames may still be on their way, so its history stays.
func (s *stripes) leave(member *stripe, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	member.history.retire()
	s.err = cmp.Or(s.err, err)
	s.running.Done()
}

func (s *stripes) setKeep(keep int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.keep = keep
}

// retire reports whether a joined stripe is one too many, and then counts it out.
func (s *stripes) retire() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.active <= s.keep {
		return false
	}
	s.active--
	return true
}

func (s *stripes) areSeveral() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.active > 1
}

// find copies a frame that was sent lately into dst.
func (s *stripes) find(sequence uint64, dst *flow.Buffer) (native.Kind, bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for member := range s.members {
		if kind, ok := member.history.find(sequence, dst); ok {
			return kind, true
		}
	}
	return 0, false
}

// finish waits for the joined stripes, frees all histories, and returns the first error.
func (s *stripes) finish() error {
	s.mu.Lock()
	s.closed = true
	s.mu.Unlock()
	s.running.Wait()
	for member := range s.members {
		member.history.clear()
	}
	return s.err
}

// serveStripe joins a connection to a running export, retires some, or sends one frame again.
// Only the export's client knows its id.
func (s *server) serveStripe(w http.ResponseWriter, r *http.Request) error {
	form, err := params.ReadUpTo(params.MaxFormBytes, w, r, s.Ledger)
	if err != nil {
		return err
	}
	form.Release()
	id, keep, resend := form.Get("id"), form.Get("keep"), form.Get("resend")
	if err := form.AllowScope().RefuseUnread(); err != nil {
		return err
	}
	running, _ := s.striped.Load(id)
	n, ok := running.(*nativeExport)
	if !ok {
		return errCannotJoin()
	}
	if keep, err := strconv.Atoi(keep); err == nil {
		n.stripes.setKeep(keep)
		w.WriteHeader(http.StatusNoContent)
		return nil
	}
	if sequence, err := strconv.ParseUint(resend, 10, 64); err == nil {
		return n.resend(w, sequence)
	}
	return n.serveJoined(w, r)
}

func (n *nativeExport) serveJoined(w http.ResponseWriter, r *http.Request) error {
	s := n.newStripe(respond.NewBulkWriter(w, r))
	if !n.stripes.join(s) {
		return errCannotJoin()
	}
	var err error
	defer func() { n.stripes.leave(s, err) }()
	defer s.out.Interrupt(n.ctx)()
	// A stripe that breaks may take a frame with it, even one whose write succeeded.
	defer context.AfterFunc(r.Context(), func() { n.cancel(errStripeLost()) })()
	n.setHeaders(w, native.ContentType)
	if n.write(s.out, native.Preamble(n.version)) != nil {
		return nil
	}
	err = n.carry(s, nil, n.take(s), &heartbeat{})
	if err != nil {
		s.out.Abort()
	}
	return nil
}

// resend answers with one frame that a stripe has sent, or is stuck on.
func (n *nativeExport) resend(w http.ResponseWriter, sequence uint64) error {
	memory, err := n.Ledger.Reserve(flow.Elastic, flow.MaxBuffer)
	if err != nil {
		return err
	}
	defer memory.Release()
	payload := flow.NewBuffer(flow.MaxBuffer)
	defer payload.Release()
	kind, ok := n.stripes.find(sequence, payload)
	if !ok {
		return fault.New(fault.BadRequest, "frame %d is not among those sent lately", sequence)
	}
	out := respond.NewWriter(w)
	defer out.Interrupt(n.ctx)()
	n.setHeaders(w, native.ContentType)
	header := native.AppendHeader(native.Preamble(n.version), kind, sequence, payload.Bytes)
	_ = n.write(out, header, payload.Bytes) // the frame is still on its first way too
	return nil
}

func errCannotJoin() error {
	return fault.New(fault.BadRequest, "no export with that id can be joined")
}

func errStripeLost() error {
	return fault.New(fault.Unavailable, "one of the export's connections broke")
}
