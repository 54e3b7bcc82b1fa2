package storage

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/feed"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/synthetic"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A recorder keeps a stream's records, without Progress.
type recorder struct {
	reader
	records []byte
}

func (r *recorder) Send(frame *flow.Buffer, _ time.Duration) {
	defer r.done(frame)
	for rest := frame.Bytes; len(rest) > 0; {
		record, after, err := stream.Cut(rest)
		if rest = after; err != nil {
			r.t.Fatal(err)
		} else if record.Kind() != stream.Progress {
			r.records = append(r.records, record...)
		}
	}
}

// A slowSource takes so long for each record that a turn holds only a few.
type slowSource struct{ stream.Source }

func (s slowSource) Next() (stream.Record, error) {
	time.Sleep(recordTime)
	return s.Source.Next()
}

// filledStore has a few series of several pieces, far apart among many without a sample in the first days.
func filledStore(t *testing.T) *store.Store {
	fs, id := vfs.NewMem(), store.Identity{Cluster: "test", Shards: 1}
	if err := store.Format(fs, "data", id); err != nil {
		t.Fatal(err)
	}
	s := must(store.Open("data", id, store.Options{FS: fs, Memory: 8 << 20}))
	var data []byte
	hasher := series.NewHasher(id.Cluster)
	for n := range 30_000 {
		var samples chunk.Samples
		if n < 100 || n%10_000 == 0 {
			for i := range int64(4000) {
				samples.Append(i*40_000, float64(n))
			}
		}
		samples.Append(9*chunk.Window, 1)
		key := must(series.KeyFromMap(map[string]string{"__name__": "m", "id": fmt.Sprintf("%05d", n), fmt.Sprint("l", n%100): "x"}))
		data = new(batch.Encoder).Append(data[:0], hasher.ID(key), key, samples)
		command, _, err := s.Prepare(data, false)
		must(s.Apply(t.Context(), uint64(n+1), must(command, err)))
	}
	return s
}

func TestTurnsDoNotChangeAnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, opens := filledStore(t), 0
		defer s.Close()
		server := &Server{cfg: Config{
			Ledger: flow.NewStorageLedger(16 << 20), ScanBytes: store.ScanBytes,
			Generator: synthetic.New(topology.Synthetic{Series: 100, Seed: 1}, 1, 0, 0),
			Scan: func(_ context.Context, req stream.Scan, filter selector.Filter) (stream.Source, error) {
				opens++
				source, err := s.Scan(req, filter)
				return slowSource{source}, err
			},
		}}
		answer := func(req stream.Request) []byte {
			opens, req.Selectors = 0, must(selector.Unlimited().Parse(`{__name__=~".+"}`))
			r := &recorder{reader: reader{t: t, credit: flow.NewCredit(flow.Grant{Bytes: frameBytes, Frame: frameBytes})}}
			if err := server.serve(t.Context(), feed.OpenRequest{Request: req}, r); err != nil {
				t.Fatal(err)
			}
			return r.records
		}
		// A claim that passes its own class's limit crowds the ledger, and leaves room for scans.
		must(server.cfg.Ledger.Reserve(flow.Elastic, 1))
		for _, req := range []stream.Request{
			{Content: stream.Samples}, {Content: stream.Digests}, {Content: stream.Keys}, {Content: stream.Keys, Thin: 3},
			{Content: stream.LabelNames}, {Content: stream.LabelValues, Label: "id"},
		} {
			req.Start, req.End = 1, 2*chunk.Window
			want := answer(req)
			ctx, leave := context.WithCancel(t.Context())
			go func() { _, _ = server.cfg.Ledger.Await(ctx, flow.Elastic, server.cfg.Ledger.Limit(flow.Elastic)) }()
			synctest.Wait()
			if got := answer(req); len(want) == 0 || opens < 2 || !bytes.Equal(got, want) {
				t.Errorf("%+v: %d turns gave %d bytes of records, and one gave %d", req, opens, len(got), len(want))
			}
			leave()
			synctest.Wait()
		}
	})
}
