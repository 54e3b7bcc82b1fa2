package export

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/dev/apitest"
	"kestrelgrid.example/sluice/internal/httpapi/backend"
	endpoints "kestrelgrid.example/sluice/internal/httpapi/export"
	"kestrelgrid.example/sluice/internal/httpapi/route"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/query"
	"kestrelgrid.example/sluice/internal/storage/synthetic"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// A replay is a tree that costs nothing: it yields frames that were made before.
type replay struct {
	ctx    context.Context
	frames []*flow.Buffer
}

func (r *replay) ID() string               { return "replay" }
func (r *replay) Context() context.Context { return r.ctx }
func (r *replay) Done(*flow.Buffer)        {}
func (r *replay) Close()                   {}

func (r *replay) Next(context.Context) (frame *flow.Buffer, err error) {
	if len(r.frames) == 0 {
		return nil, io.EOF
	}
	frame, r.frames = r.frames[0], r.frames[1:]
	return frame, nil
}

// serveReplay serves a day of generated series through the real handlers.
func serveReplay(b *testing.B) (url string, samples int) {
	const midnight = 1798934400000 // 2027-01-03
	day := stream.Request{Start: midnight, End: midnight + synthetic.DayMillis - 1, Selectors: []selector.Selector{{}}}
	source := synthetic.New(topology.Synthetic{Series: 200_000, Seed: 1}, 1, 0, 0).Scan(stream.Scan{Request: day}, selector.Filter{{}})
	defer source.Close()
	frames := []*flow.Buffer{flow.NewBuffer(flow.MaxBuffer)}
	for {
		record, err := source.Next()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			b.Fatal(err)
		}
		if len(frames[len(frames)-1].Bytes)+len(record) > flow.MaxBuffer {
			frames = append(frames, flow.NewBuffer(flow.MaxBuffer))
		}
		last := frames[len(frames)-1]
		last.Bytes, samples = append(last.Bytes, record...), samples+record.Summary().Count
	}

	mux := route.NewMux()
	config := endpoints.Config{Topology: topology.Hold(&topology.Topology{Shards: 1}), Ledger: flow.NewLedger(1 << 30), Log: slog.New(slog.DiscardHandler)}
	apitest.RegisterLineage(mux)
	endpoints.RegisterOpener(mux, config, func(ctx context.Context, _ stream.Query, _ query.Client) (backend.Source, error) {
		return &replay{ctx, frames}, nil
	})
	server := httptest.NewServer(mux)
	b.Cleanup(server.Close)
	return server.URL, samples
}

// BenchmarkRootToUser measures the handler and the client together, over loopback.
func BenchmarkRootToUser(b *testing.B) {
	url, samples := serveReplay(b)
	measure := func(name string, export func(*testing.B) error) {
		b.Run(name, func(b *testing.B) {
			before := cpuTime()
			for b.Loop() {
				if err := export(b); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(samples*b.N)/b.Elapsed().Seconds()/1e6, "Msamples/s")
			b.ReportMetric(float64(cpuTime()-before)/float64(samples*b.N), "CPU-ns/sample")
		})
	}

	client, err := fetch.New(fetch.Config{Servers: []string{url}})
	if err != nil {
		b.Fatal(err)
	}
	for _, name := range []string{"none", "native", "ndjson", "ndjson.zst", "csv", "arrow", "parquet"} {
		job := Job{Client: client, Query: fetch.Query{Match: []string{"m"}}}
		job.Format, job.Compression = Guess("out." + name)
		if name == "parquet" {
			job.Out = filepath.Join(b.TempDir(), "out")
		} else if name != "none" {
			job.Out = os.DevNull
		}
		measure(name, func(b *testing.B) error {
			_, err := Run(b.Context(), job)
			return err
		})
	}
	for _, format := range []string{"native", "ndjson"} {
		measure("http-"+format, func(*testing.B) error {
			response, err := http.Get(url + "/api/v1/export?match[]=m&start=0&end=0&format=" + format)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			_, err = io.CopyBuffer(struct{ io.Writer }{io.Discard}, response.Body, make([]byte, 256<<10))
			return err
		})
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // cannot fail for the own process
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
