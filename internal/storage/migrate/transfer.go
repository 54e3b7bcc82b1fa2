package migrate

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/store"
)

// The calls between the replicas of a shard.
const (
	reportCall = "migrate.report" // nothing → report
	readCall   = "migrate.read"   // readRequest → Piece records, and none at the end
	copyCall   = "migrate.copy"   // copyRequest → bytes of the staged store's snapshot, and none at the end
)

const (
	pageBytes = 256 << 10
	// readPatience is how long a peer may be unreachable before the work so far is given up.
	readPatience = 30 * time.Second
)

var errGone = errors.New("the store that was being read is gone")

// A readRequest asks for the next pieces of a replica's old store.
type readRequest struct {
	Start     int64  `json:"start"`
	AfterKey  []byte `json:"after_key,omitempty"`
	AfterTime int64  `json:"after_time,omitempty"`
}

func (r readRequest) after() series.Cursor { return series.Cursor{Key: r.AfterKey, Time: r.AfterTime} }

// fetch makes a call for a page, again for a while if the replica is unreachable.
func (m *Migration) fetch(ctx context.Context, replica int, method string, request any) ([]byte, error) {
	encoded, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	if replica == m.cfg.Self.Replica { // a replica never copies from itself
		return m.serveRead(ctx, m.cfg.Self, encoded)
	}
	for began := time.Now(); ; {
		page, err := m.cfg.Network.Call(ctx, m.nodes[replica], method, encoded)
		if !fault.Is(err, fault.Unavailable) || time.Since(began) > readPatience {
			return page, err
		}
		if !timing.Sleep(ctx, pollInterval) {
			return nil, ctx.Err()
		}
	}
}

// A peerSource reads a replica's old store. It fetches ahead, so that the replicas read their disks at the same time.
type peerSource struct {
	pages chan []byte // closed at the end
	err   error       // why, once it is closed
	stop  context.CancelFunc
	page  []byte
}

func (m *Migration) readFrom(ctx context.Context, replica int, start int64) stream.Source {
	ctx, stop := context.WithCancel(ctx)
	s := &peerSource{pages: make(chan []byte, 1), stop: stop}
	go func() {
		defer close(s.pages)
		s.err = m.fetchPages(ctx, replica, readRequest{Start: start}, s.pages)
	}()
	return s
}

// fetchPages returns io.EOF after the last page.
func (m *Migration) fetchPages(ctx context.Context, replica int, request readRequest, pages chan<- []byte) error {
	for {
		page, err := m.fetch(ctx, replica, readCall, request)
		if err != nil {
			return err
		}
		if len(page) == 0 {
			return io.EOF
		}
		for piece, err := range stream.All(page) {
			if err != nil {
				return err
			}
			request.AfterKey, request.AfterTime = piece.Key(), piece.Position().Time
		}
		pages <- page
	}
}

func (s *peerSource) Next() (piece stream.Record, err error) {
	if len(s.page) == 0 {
		s.page = <-s.pages
		if s.page == nil {
			return nil, s.err
		}
	}
	piece, s.page, err = stream.Cut(s.page)
	return piece, err
}

func (s *peerSource) Close() {
	s.stop()
	for range s.pages { // until the fetcher has ended
	}
}

// A reader is the stream that one replica is reading from this one, between two of its calls.
type reader struct {
	source stream.Source
	// A request with this start, after this position, continues it.
	start    int64
	position series.Cursor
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
	if r.source == nil || r.start != request.Start || r.position.Compare(after) != 0 {
		m.readers.drop(replica)
		if r.source, err = m.openOld(); err != nil {
			return nil, err
		}
	}
	r.start = request.Start
	r.position.Set(after)
	page = make([]byte, 0, pageBytes)
	for len(page) < pageBytes-chunk.MaxBytes { // so that the last piece usually fits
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
		if last.Time >= request.Start && !after.Covers(last) {
			page = append(page, piece...)
			r.position.Set(last)
		}
	}
	return page, nil
}

func (m *Migration) openOld() (stream.Source, error) {
	if m.old == nil || m.report.Load().Old == nil {
		return nil, errGone
	}
	layers, err := m.old.Layers(m.folder.path(scratchDir), m.sortMemory())
	if err != nil {
		return nil, err
	}
	return newUnion(layers, newest), nil
}

// A copyRequest asks for a page of the snapshot that a replica's report names.
type copyRequest struct {
	Snapshot uint64 `json:"snapshot"`
	Offset   int64  `json:"offset"`
}

// A snapshotReader reads a peer's staged store page by page.
type snapshotReader struct {
	fetch   func(copyRequest) ([]byte, error)
	request copyRequest
	page    []byte
}

func (r *snapshotReader) Read(p []byte) (n int, err error) {
	if len(r.page) == 0 {
		if r.page, err = r.fetch(r.request); err != nil {
			return 0, err
		}
		if len(r.page) == 0 {
			return 0, io.EOF
		}
		r.request.Offset += int64(len(r.page))
	}
	n = copy(p, r.page)
	r.page = r.page[n:]
	return n, nil
}

func (m *Migration) serveCopy(_ context.Context, from *topology.Node, encoded []byte) ([]byte, error) {
	var request copyRequest
	if err := json.Unmarshal(encoded, &request); err != nil || from.Role != topology.Storage {
		return nil, fault.New(fault.BadRequest, "%s sent no request of a peer", from.Name)
	}
	m.readers.Lock()
	defer m.readers.Unlock()
	if m.snapshot == nil || request.Snapshot != m.report.Load().Snapshot {
		return nil, errGone
	}
	page := make([]byte, pageBytes)
	n, err := m.snapshot.ReadAt(page, request.Offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return page[:n], err
}
