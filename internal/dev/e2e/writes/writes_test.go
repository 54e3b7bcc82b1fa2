// Package writes_test checks, through the real binary, how gathered writes fare when a shard is in trouble.
package writes_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

func TestMain(m *testing.M) { e2e.Main(m) }

const (
	shards        = 4
	newYear int64 = 1767225600000
)

func keyOf(name string) series.Key {
	return series.AppendField(series.AppendField(nil, "__name__"), name)
}

// scrape returns a sample for each of so many series that lie in the shards which keep picks.
func scrape(prefix string, count int, at int64, keep func(shard int) bool) e2e.Samples {
	samples := e2e.Samples{}
	for i := 0; len(samples) < count; i++ {
		if name := fmt.Sprint(prefix, "_", i); keep(keyOf(name).Shard(shards)) {
			samples[e2e.Point{Name: name, Time: at}] = float64(i)
		}
	}
	return samples
}

func bodyOf(samples e2e.Samples) []byte {
	var encoder writeproto.Encoder
	for p, value := range samples {
		encoder.Add(keyOf(p.Name), chunk.Samples{Times: []int64{p.Time}, Values: []float64{value}})
	}
	return encoder.AppendBody(nil)
}

// More senders than the smallest server has memory for keep trying a shard that cannot save.
func TestAShardWithoutAQuorumStopsOnlyItsOwnWrites(t *testing.T) {
	const senders, broken = 100, 1
	c := e2e.Up(t, "--shards", fmt.Sprint(shards), "--leaves", "1", "--mids", "0", "--memory", "64MiB")
	anyShard := func(int) bool { return true }
	want := scrape("before", 100, newYear, anyShard)
	c.Save(want)
	c.Pause("storage-1-a")
	c.Kill("storage-1-b")

	ctx, cancel := context.WithTimeout(t.Context(), e2e.Patience)
	var wide sync.WaitGroup
	defer wide.Wait()
	defer cancel()
	var saved atomic.Int64
	for sender := range senders {
		samples := scrape(fmt.Sprint("wide", sender), 1000, newYear, anyShard)
		want = want.With(samples)
		client, err := fetch.New(fetch.Config{Servers: []string{c.URL}, RetryFor: e2e.Patience})
		if err != nil {
			t.Fatal(err)
		}
		wide.Go(func() {
			defer client.Close()
			if err := client.Write(ctx, bodyOf(samples)); err != nil {
				t.Errorf("sender %d: %v", sender, err)
			}
			saved.Add(1)
		})
	}

	header := http.Header{}
	writeproto.SetHeaders(header)
	post := func(samples e2e.Samples) e2e.Reply {
		return e2e.Post(t, c.URL+writeproto.Path, header, bodyOf(samples))
	}
	e2e.Eventually(t, func() error {
		reply := post(scrape("before", 100, newYear, anyShard))
		if reply.Status != http.StatusServiceUnavailable || !strings.Contains(reply.Text, "shard 1") {
			return fmt.Errorf("a write to all shards got %d %s", reply.Status, reply.Text)
		}
		return nil
	})
	for i := range int64(10) {
		samples := scrape("narrow", 10, newYear+i, func(shard int) bool { return shard != broken })
		want = want.With(samples)
		if reply := post(samples); reply.Status != http.StatusNoContent {
			t.Fatalf("a write that avoids the shard got %d %s", reply.Status, reply.Text)
		}
		time.Sleep(100 * time.Millisecond)
	}
	if n := saved.Load(); n > 0 {
		t.Errorf("%d writes ended while their shard had one replica", n)
	}

	c.Resume("storage-1-a")
	c.Start("storage-1-b")
	wide.Wait()
	c.RequireAlive()
	c.RequireHolds(newYear, want)
	c.AwaitIdle()
}
