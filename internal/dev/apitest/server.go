package apitest

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	"kestrelgrid.example/sluice/internal/httpapi/export"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query"
)

// Options says what a Server serves, and what goes wrong. Every selector picks every series.
type Options struct {
	Data Data
	// FrameBytes is the size at which a frame is full. The default is 64 KiB.
	FrameBytes int
	// Memory is the ledger's capacity. The default is 256 MiB.
	Memory  int64
	Cluster string
	// Gaps makes each of its shards go missing after a position.
	Gaps map[int]series.Cursor
	// Cutoff, if set, returns the retention cutoff that all shards have when a query begins.
	Cutoff func() int64
	// OnFrame is called before each frame, with its number in the response. Its error fails the query.
	OnFrame func(ctx context.Context, n int) error
	// Tamper may change each frame before the handler sees it.
	Tamper func(frame []byte)
	// Wrap stands between the network and the handlers.
	Wrap func(http.Handler) http.Handler
	Log  *slog.Logger
	TLS  bool
	// Listener is used in place of a port on loopback.
	Listener net.Listener
}

// A Server is a root without a tree.
type Server struct {
	*httptest.Server
	Ledger *flow.Ledger
	// Opened counts queries, and Pieces the pieces that they have yielded.
	Opened, Pieces atomic.Int64

	options Options
	held    atomic.Int64 // queries and frames
}

// New returns a Server that does not listen, for a test that mounts its Open itself.
func New(options Options) *Server {
	return &Server{options: options, Ledger: flow.NewLedger(cmp.Or(options.Memory, 256<<20))}
}

// Held counts the queries that are open, and the frames that are not given back.
func (s *Server) Held() int64 { return s.held.Load() }

// Serve starts a Server. When the test ends, it checks that nothing is still held.
func Serve(t testing.TB, options Options) *Server {
	s := New(options)
	mux := route.NewMux()
	export.RegisterOpener(mux, export.Config{
		Topology: topology.Hold(&topology.Topology{Cluster: cmp.Or(options.Cluster, "test"), Shards: Shards}),
		Ledger:   s.Ledger, Log: cmp.Or(options.Log, slog.New(slog.DiscardHandler)),
	}, s.Open)
	RegisterLineage(mux)
	var handlers sync.WaitGroup // Close does not wait for one whose connection was hijacked
	s.Server = httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		handlers.Add(1)
		defer handlers.Done()
		mux.ServeHTTP(w, r)
	}))
	if options.Listener != nil {
		s.Listener.Close()
		s.Listener = options.Listener
	}
	if options.Wrap != nil {
		s.Config.Handler = options.Wrap(s.Config.Handler)
	}
	if s.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, slog.LevelError); options.TLS {
		s.StartTLS()
	} else {
		s.Start()
	}
	t.Cleanup(func() {
		s.CloseClientConnections()
		s.Close()
		handlers.Wait()
		if held, reserved := s.held.Load(), s.Ledger.Reserved(); held != 0 || reserved != 0 {
			t.Errorf("the server still holds %d queries and frames, and %d bytes", held, reserved)
		}
	})
	return s
}

// RegisterLineage adds the route by which a root says that it keeps no logs, and so has no history to lose.
func RegisterLineage(mux *route.Mux) {
	mux.HandleFunc("GET "+result.LineagePath, route.Read, func(w http.ResponseWriter, _ *http.Request) {
		_ = json.NewEncoder(w).Encode(result.Lineage{Now: time.Now().UnixMilli()})
	})
}

type source struct {
	server *Server
	ctx    context.Context
	floor  *flow.Reservation
	next   func() (stream.Record, bool)
	stop   func()
	frames int
}

// Open is the Server's backend.Opener.
func (s *Server) Open(ctx context.Context, req stream.Query, who query.Client) (backend.Source, error) {
	if s.options.Cutoff != nil {
		cutoff := s.options.Cutoff()
		if req.Start < cutoff && req.Content != stream.Keys {
			return nil, fault.Expired(cutoff)
		}
		req.Start = max(req.Start, cutoff)
	}
	floor, err := s.Ledger.Reserve(flow.Large, who.Overhead)
	if err != nil {
		return nil, err
	}
	s.Opened.Add(1)
	s.held.Add(1)
	next, stop := iter.Pull(s.records(req.Request))
	return &source{server: s, ctx: ctx, floor: floor, next: next, stop: stop}, nil
}

func (s *source) ID() string               { return "test" }
func (s *source) Context() context.Context { return s.ctx }

func (s *source) Close() {
	s.stop()
	s.floor.Release()
	s.server.held.Add(-1)
}

func (s *source) Done(frame *flow.Buffer) {
	clear(frame.Bytes) // so that a late use shows
	frame.Release()
	s.server.held.Add(-1)
}

func (s *source) Next(ctx context.Context) (*flow.Buffer, error) {
	options := s.server.options
	if s.frames++; options.OnFrame != nil {
		if err := options.OnFrame(ctx, s.frames-1); err != nil {
			return nil, err
		}
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	full := cmp.Or(options.FrameBytes, 64<<10)
	frame := flow.NewBuffer(full + stream.MaxRecordBytes)
	for len(frame.Bytes) < full {
		record, ok := s.next()
		if !ok {
			break
		}
		frame.Bytes = append(frame.Bytes, record...)
	}
	if len(frame.Bytes) == 0 {
		return nil, io.EOF
	}
	if options.Tamper != nil {
		options.Tamper(frame.Bytes)
	}
	s.server.held.Add(1)
	return frame, nil
}

// records answers req as the tree would, beginning with a Progress record.
func (s *Server) records(req stream.Request) iter.Seq[stream.Record] {
	wanted := func(shard int) bool { return req.Shards == nil || slices.Contains(req.Shards, shard) }
	return func(yield func(stream.Record) bool) {
		if !yield(stream.AppendProgress(nil, nil)) {
			return
		}
		if req.Tally != nil {
			yield(s.tally(req))
			return
		}
		missing, counted := map[int]bool{}, series.Placement{Shards: max(req.ShardCount, Shards), First: Shards}
		for first, record := range s.candidates(req) {
			for shard, after := range s.options.Gaps {
				if shard = counted.ShardOfHash(uint64(shard)); wanted(shard) && !missing[shard] && !after.Covers(first) {
					if missing[shard] = true; !yield(stream.AppendGap(nil, shard, after)) {
						return
					}
				}
			}
			if shard := counted.Shard(first.Key); wanted(shard) && !missing[shard] && !yield(record()) {
				return
			}
		}
	}
}

// candidates yields the position of each record in req's ranges, and a function that makes it.
func (s *Server) candidates(req stream.Request) iter.Seq2[series.Cursor, func() stream.Record] {
	return func(yield func(series.Cursor, func() stream.Record) bool) {
		var encoder chunk.Encoder
		for _, one := range s.options.Data {
			if !req.Keeps(one.Key) {
				continue
			}
			samples := inRange(req, one)
			if req.Content == stream.Keys && samples.Len() > 0 {
				name := func() stream.Record { return stream.AppendName(nil, one.Key) }
				if !yield(series.Cursor{Key: one.Key}, name) {
					return
				}
				continue
			}
			for samples.Len() > 0 {
				var first chunk.Samples
				first, samples = samples.Cut()
				piece := func() stream.Record {
					s.Pieces.Add(1)
					return stream.AppendPiece(nil, one.Key, first.Summarize(), encoder.Append(nil, first))
				}
				if !yield(series.Cursor{Key: one.Key, Time: first.Times[0]}, piece) {
					return
				}
			}
		}
	}
}

func inRange(req stream.Request, s Series) chunk.Samples {
	order := bytes.Compare(s.Key, req.After.Key)
	switch {
	case order < 0, order == 0 && req.After.Time >= req.End, len(req.Through) > 0 && bytes.Compare(s.Key, req.Through) > 0:
		return chunk.Samples{}
	case order == 0:
		return s.Between(max(req.Start, req.After.Time+1), req.End)
	default:
		return s.Between(req.Start, req.End)
	}
}

// tally answers as if there were one shard.
func (s *Server) tally(req stream.Request) stream.Record {
	tally := stream.ShardTally{Unconfirmed: len(s.options.Gaps) > 0 || req.Shards != nil}
	req.After, req.Through = req.Tally.After, req.Tally.Through
	for _, piece := range s.candidates(req) {
		record := piece()
		tally.Add(record.Key(), record.Summary())
	}
	return stream.AppendTallied(nil, 0, tally)
}
