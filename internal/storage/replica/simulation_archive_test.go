package replica

import (
	"context"
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// TestArchiveSimulation is TestSimulation with stubs: each replica's archiver follows backups that lag, and leaders attach days.
func TestArchiveSimulation(t *testing.T) {
	run := func(t *testing.T, seed uint64, verbose bool) map[string]int {
		return simulateWith(t, new(bucket), seed, verbose)
	}
	runSchedules(t, *schedules/6, 50, run, []string{"has stubs", "attached", "refused", "replaced", "deleted", "refill", "mend", "override"})
}

// publishAny backs up what one replica shows, however far behind that is.
func (s *schedule) publishAny() {
	if s.archivedDays() > 0 {
		s.tally("has stubs")
	}
	if shown := s.glance(s.random.IntN(raft.Size)); shown != nil {
		s.note("publish", len(shown.values))
		s.publish(shown.values)
	}
}

// attach has each replica that believes to lead attach a sample of a new series, beside a write of another value.
func (s *schedule) attach() {
	for i := range raft.Size {
		r := s.live(i)
		if r == nil {
			continue
		}
		lastEdit, leads := r.Leads(0)
		if _, err := r.ReadyStore(); !leads || err != nil {
			continue
		}
		value, rival := s.newValue(), s.newValue()
		p := point{fmt.Sprint("attached", value), daysAgo(5)}
		one := p.with(value)
		encoded := new(chunk.Encoder).Append(nil, one.Samples)
		s.bucket.objects.Store(p.series, encoded)
		offered := &piece.RemoteSeries{Key: one.Key, Fragments: []piece.Remote{{Summary: one.Summarize(), Block: remote.Block{
			Object: remote.Object{Name: p.series, Size: int64(len(encoded))}, Size: uint32(len(encoded)), Checksum: disk.Checksum(encoded),
		}}}}
		if s.random.IntN(2) == 0 {
			s.clients.Go(func() { s.send(0, rival, p) })
			time.Sleep(logUniform(s.random, 50*time.Microsecond, 4*s.syncTime))
		}
		o := s.begin(p, wire.Samples, value)
		s.clients.Go(func() {
			ctx, cancel := context.WithTimeout(s.t.Context(), 10*time.Second)
			defer cancel()
			gate := &wire.WriteRequest{Kind: wire.Samples, LastEdit: lastEdit, NamesAttempts: true}
			counts, err := r.Attach(ctx, gate, store.ArchivedDay{Start: p.time, Source: p.series}, []*piece.RemoteSeries{offered})
			if err != nil || counts.Added == 0 || s.live(i) != r {
				s.history.end(o, unknown)
				return
			}
			s.note("attached", p, value)
			s.history.end(o, saved)
		})
	}
}
