// Package feed is the sending side of every edge of the tree. It turns a source
// of records into frames, as fast as the receiver's credit allows.
//
// A [Pump] sends no byte without credit, and keeps only a cursor of what it has sent. So it can park a source, by
// closing it to free its memory, and later open it again at that cursor.
//
// For example, a storage node's [Server] gets an [OpenRequest] from a leaf, and pumps a scan until the first credit is
// spent. If the reader is slow, the pump parks the scan. When more credit comes, the [Opener] starts a new scan after
// the last record.
package feed

import (
	"context"
	"encoding/binary"
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A Handler serves one stream, usually by running a Pump.
type Handler func(ctx context.Context, req OpenRequest, out Outlet) error

// A Server serves the streams that parents open on a node.
type Server struct {
	handler Handler

	mu sync.Mutex
	// ends is set while the server drains.
	ends    func(ancestors []uint64) bool
	streams map[*served]struct{}
}

type served struct {
	ancestors []uint64
	cancel    context.CancelCauseFunc
}

// ErrDraining sends the parents of a node that is about to stop elsewhere.
var ErrDraining = fault.New(fault.Unavailable, "the node is draining")

const abandonMethod = "feed.abandon"

// NewServer starts serving the network's streams with handler.
func NewServer(network *transport.Network, handler Handler) *Server {
	s := &Server{handler: handler, streams: make(map[*served]struct{})}
	network.HandleStreams(s.serve)
	network.Handle(abandonMethod, s.abandon)
	return s
}

func (s *Server) serve(ctx context.Context, out *transport.Outbound, request []byte) error {
	req, err := Decode(request)
	if err != nil {
		return err
	}
	req.Parent = out.Receiver()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	entry := &served{req.Ancestors, cancel}
	s.mu.Lock()
	if s.ends != nil && s.ends(req.Ancestors) {
		s.mu.Unlock()
		return ErrDraining
	}
	s.streams[entry] = struct{}{}
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		delete(s.streams, entry)
	}()
	return s.handler(ctx, req, out)
}

// Streams returns the number of open streams.
func (s *Server) Streams() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.streams)
}

// Drain ends every stream and refuses new ones. Parents reopen them elsewhere.
func (s *Server) Drain() { s.DrainOnly(func([]uint64) bool { return true }) }

// DrainOnly is Drain for the streams that ends picks by their ancestors.
func (s *Server) DrainOnly(ends func(ancestors []uint64) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ends = ends
	for entry := range s.streams {
		if ends(entry.ancestors) {
			entry.cancel(ErrDraining)
		}
	}
}

// Abandon tells a node to end every stream that descends from the one with the given id.
func Abandon(ctx context.Context, network *transport.Network, node *topology.Node, id uint64) error {
	_, err := network.Call(ctx, node, abandonMethod, binary.LittleEndian.AppendUint64(nil, id))
	return err
}

func (s *Server) abandon(_ context.Context, from *topology.Node, request []byte) ([]byte, error) {
	if len(request) != 8 {
		return nil, fault.New(fault.Internal, "malformed stream id")
	}
	id := binary.LittleEndian.Uint64(request)
	s.mu.Lock()
	defer s.mu.Unlock()
	for entry := range s.streams {
		if slices.Contains(entry.ancestors, id) {
			entry.cancel(fault.New(fault.Cancelled, "abandoned by %s", from.Name))
		}
	}
	return nil, nil
}
