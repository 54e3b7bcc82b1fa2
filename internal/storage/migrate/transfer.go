package migrate

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// The calls between the replicas of a shard.
const (
	reportCall = "migrate.report" // nothing → report
	readCall   = "migrate.read"   // readRequest → Piece records, and none at the end
)

const (
	pageBytes = 256 << 10
	// readPatience is how long a peer may be unreachable before the work so far is given up.
	readPatience = 30 * time.Second
)

// A readRequest asks for the next pieces of a replica's staged store, or else of its old one.
type readRequest struct {
	Staged    uint64 `json:"staged,omitempty"` // the ID
	Start     int64  `json:"start"`
	AfterKey  []byte `json:"after_key,omitempty"`
	AfterTime int64  `json:"after_time,omitempty"`
}

func (r readRequest) after() series.Cursor { return series.Cursor{Key: r.AfterKey, Time: r.AfterTime} }

// A peerSource reads a replica's store page by page.
type peerSource struct {
	ctx     context.Context
	call    func(request []byte) ([]byte, error)
	request readRequest
	page    []byte
}

func (m *Migration) readFrom(ctx context.Context, replica int, request readRequest) stream.Source {
	call := func(request []byte) ([]byte, error) {
		if replica == m.cfg.Self.Replica {
			return m.serveRead(ctx, m.cfg.Self, request)
		}
		return m.cfg.Network.Call(ctx, m.nodes[replica], readCall, request)
	}
	return &peerSource{ctx: ctx, call: call, request: request}
}

func (s *peerSource) Next() (piece stream.Record, err error) {
	if len(s.page) == 0 {
		if s.page, err = s.fetch(); err != nil {
			return nil, err
		}
		if len(s.page) == 0 {
			return nil, io.EOF
		}
	}
	if piece, s.page, err = stream.Cut(s.page); err != nil {
		return nil, err
	}
	s.request.AfterKey, s.request.AfterTime = piece.Key(), piece.Position().Time
	return piece, nil
}

func (s *peerSource) fetch() ([]byte, error) {
	request, err := json.Marshal(s.request)
	if err != nil {
		return nil, err
	}
	for began := time.Now(); ; {
		page, err := s.call(request)
		if !fault.Is(err, fault.Unavailable) || time.Since(began) > readPatience {
			return page, err
		}
		if err := pause(s.ctx, pollInterval); err != nil {
			return nil, err
		}
	}
}

func (*peerSource) Close() {}

// A reader is the stream that one replica is reading from this one, between two of its calls.
type reader struct {
	source stream.Source
	next   readRequest // the request that continues it
}

// readers serves reads one at a time, and keeps the stores from changing meanwhile.
type readers struct {
	sync.Mutex
	open [topology.Replicas]reader
}

func (r *readers) drop(replica int) {
	if source := r.open[replica].source; source != nil {
		source.Close()
	}
	r.open[replica] = reader{}
}

func (r *readers) dropAll() {
	for replica := range r.open {
		r.drop(replica)
	}
}

func (m *Migration) serveRead(ctx context.Context, from *topology.Node, encoded []byte) ([]byte, error) {
	var request readRequest
	if err := json.Unmarshal(encoded, &request); err != nil || from.Role != topology.Storage {
		return nil, fault.New(fault.BadRequest, "%s sent no request of a peer", from.Name)
	}
	m.readers.Lock()
	defer m.readers.Unlock()
	page, err := m.readPage(ctx, from.Replica, request)
	if err != nil || len(page) == 0 {
		m.readers.drop(from.Replica)
	}
	if errors.Is(err, store.ErrCorrupt) {
		m.noteDamage(err)
	}
	return page, err
}

// readPage continues the replica's stream. After a restart or a lost reply, it reads up to the position again.
func (m *Migration) readPage(ctx context.Context, replica int, request readRequest) (page []byte, err error) {
	r, after := &m.readers.open[replica], request.after()
	if r.source == nil || r.next.Staged != request.Staged || r.next.Start != request.Start ||
		r.next.after().Compare(after) != 0 {
		m.readers.drop(replica)
		if r.source, err = m.openStore(request); err != nil {
			return nil, err
		}
	}
	r.next = request
	for len(page) < pageBytes {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		piece, err := r.source.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, err
		}
		last := piece.Position()
		if piece.Kind() == stream.Piece && last.Time >= request.Start && !after.Covers(last) {
			page = append(page, piece...)
			r.next.AfterKey, r.next.AfterTime = append(r.next.AfterKey[:0:0], last.Key...), last.Time
		}
	}
	return page, nil
}

func (m *Migration) openStore(request readRequest) (stream.Source, error) {
	own := m.report.Load()
	switch {
	case request.Staged == 0 && own.Old != nil && m.old != nil:
		layers, err := m.old.Layers(m.folder.path(scratchDir), m.cfg.Memory/4)
		if err != nil {
			return nil, err
		}
		return newUnion(layers, newest), nil
	case own.Staged != nil && own.Staged.ID == request.Staged && m.fresh != nil:
		all := stream.Request{Start: request.Start, End: series.MaxTime, After: request.after()}
		return m.fresh.Scan(all, selector.Filter{nil})
	}
	return nil, errors.New("the store that was being read is gone")
}
