package replicas_test

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// A pauses keeps the longest time between two signs of progress.
type pauses struct {
	mu      sync.Mutex
	last    time.Time
	longest time.Duration
}

func (p *pauses) progress() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.last.IsZero() {
		p.longest = max(p.longest, time.Since(p.last))
	}
	p.last = time.Now()
}

// Write makes the bytes of an export count as progress.
func (p *pauses) Write(data []byte) (int, error) {
	p.progress()
	return len(data), nil
}

// take returns the longest pause, including one that is under way, and starts afresh.
func (p *pauses) take() time.Duration {
	p.progress()
	p.mu.Lock()
	defer p.mu.Unlock()
	longest := p.longest
	p.longest = 0
	return longest
}

// BenchmarkFailover takes a shard's leader away again and again, under one writer and one export that never ends.
// It reports the longest pause of each for each fault, at the median and the 99th percentile of the faults.
//
//	go test ./internal/dev/e2e/replicas -run - -bench Failover -benchtime 100x -timeout 30m
func BenchmarkFailover(b *testing.B) {
	c := e2e.Up(b, "--shards", "1", "--leaves", "1", "--mids", "1", "--synthetic-series", "1500000000")
	ctx, stop := context.WithCancel(b.Context())
	var clients sync.WaitGroup
	var writes, export pauses
	var saved, failed atomic.Int64
	clients.Go(func() {
		for ctx.Err() == nil {
			status, _, _ := post(ctx, c.URL, of("small", float64(saved.Load()+1), 1))
			if status == http.StatusNoContent {
				saved.Add(1)
				writes.progress()
			} else if ctx.Err() == nil {
				failed.Add(1)
			}
		}
	})
	clients.Go(func() {
		form := url.Values{"match[]": {`{source="synthetic"}`}, "start": {"0"}, "end": {"86400"}, "format": {"native"}}
		request, _ := http.NewRequestWithContext(ctx, http.MethodPost, c.URL+"/api/v1/export",
			strings.NewReader(form.Encode()))
		request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
		response, err := c.HTTP.Do(request)
		if err == nil {
			defer response.Body.Close()
			_, err = io.Copy(&export, response.Body)
		}
		if ctx.Err() == nil {
			b.Errorf("the export has ended: %v", err)
		}
	})
	for _, fault := range []struct {
		name     string
		do, undo func(name string)
	}{{"killed", c.Kill, c.Start}, {"frozen", c.Pause, c.Resume}, {"stopped", c.Stop, c.Start}} {
		b.Run(fault.name, func(b *testing.B) {
			took := map[string][]time.Duration{}
			failed.Store(0)
			for b.Loop() {
				name := leader(b, c)
				writes.take()
				export.take()
				fault.do(name)
				for before := saved.Load(); saved.Load() < before+100; {
					time.Sleep(10 * time.Millisecond)
				}
				fault.undo(name)
				c.AwaitReady(name)
				time.Sleep(100 * time.Millisecond)
				took["write"] = append(took["write"], writes.take())
				took["export"] = append(took["export"], export.take())
			}
			for what, all := range took {
				slices.Sort(all)
				b.ReportMetric(all[len(all)/2].Seconds()*1e3, what+"-p50-ms")
				b.ReportMetric(all[len(all)*99/100].Seconds()*1e3, what+"-p99-ms")
			}
			b.ReportMetric(float64(failed.Load()), "failed-writes")
		})
	}
	stop()
	clients.Wait()
	end := time.UnixMilli(saved.Load()).UTC().Format(time.RFC3339Nano)
	requireExport(b, c, reference(termOf(counting("small", int(saved.Load())))),
		"--match", "small", "--start", "0", "--end", end, "--format", "none")
}
