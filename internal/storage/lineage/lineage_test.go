package lineage

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/storage/clustermap"
	"kestrelgrid.example/sluice/internal/storage/placer"
)

type fakeMap struct {
	mu       sync.Mutex
	isDown   bool
	times    clustermap.Lineage
	requests int
}

func (m *fakeMap) Do(_ context.Context, req placer.Request) (placer.Reply, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.requests++; m.isDown {
		return placer.Reply{}, errors.New("no placer answers")
	}
	m.times = m.times.With(req.Lineage)
	return placer.Reply{Row: clustermap.Row{Lineage: m.times}}, nil
}

// change edits the map, lets time pass, and returns the map's times and the requests since.
func (m *fakeMap) change(wait time.Duration, edit func()) (clustermap.Lineage, int) {
	m.mu.Lock()
	m.requests = 0
	edit()
	m.mu.Unlock()
	time.Sleep(wait)
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.times, m.requests
}

func TestADiskAndTheMapEndWithTheLaterOfTheirTimes(t *testing.T) {
	dir := t.TempDir()
	want := clustermap.Lineage{Began: 100, Overridden: 200}
	synctest.Test(t, func(t *testing.T) {
		r, m := In(dir), &fakeMap{isDown: true, times: clustermap.Lineage{Began: 50, Overridden: 200}}
		if err := r.Learn(clustermap.Lineage{Began: 100}); err != nil {
			t.Fatal(err)
		}
		go r.Keep(t.Context(), m, 0, slog.New(slog.DiscardHandler))
		r.Await(t.Context())
		if times, _ := m.change(2*retryAfter, func() { m.isDown = false }); times != want || r.Times() != want {
			t.Errorf("once the map is back, it has %+v, and the disk %+v", times, r.Times())
		}
		if _, requests := m.change(time.Hour, func() { m.times.Acknowledged = 300 }); requests > 0 {
			t.Errorf("a disk that names no loss has asked %d times", requests)
		}

		if r.Unacknowledged(300) != 300 {
			t.Error("it knows of an acknowledgement that it has not heard")
		}
		if synctest.Wait(); r.Unacknowledged(300) != 0 || r.Unacknowledged(Undated) != 0 || r.Unacknowledged(301) != 301 {
			t.Errorf("after it has named the loss, the disk has %+v", r.Times())
		}
		want.Acknowledged = 300
		time.Sleep(2 * retryAfter)
		if times, _ := m.change(syncEvery+retryAfter, func() { m.times = clustermap.Lineage{} }); times != want {
			t.Errorf("a map that was rebuilt from nothing has %+v", times)
		}
	})
	if restarted := In(dir); restarted.Load() != nil || restarted.Times() != want {
		t.Errorf("after a restart the disk has %+v", restarted.Times())
	}
}
