package replica

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/stub"
)

// TestArchiveSimulation is TestSimulation with stubs: each replica's archiver follows backups that lag, and leaders attach days.
func TestArchiveSimulation(t *testing.T) {
	run := func(t *testing.T, seed uint64, verbose bool) map[string]int {
		return simulateWith(t, new(bucket), seed, verbose)
	}
	runSchedules(t, *schedules/6, 50, run, []string{"has stubs", "removed", "attached", "refused", "replaced", "deleted", "refill", "mend", "override"})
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

// sweep is two nights of --keep. It removes the files that are not in the latest backup, and that no replica says it reads.
// An old disk or a log may still point at them.
func (s *schedule) sweep() {
	s.publishAny()
	time.Sleep(20 * time.Second)
	held, err := s.held()
	if err != nil {
		return
	}
	kept := []int{s.bucket.head.Run}
	for _, list := range held {
		run, _ := catalog.RunOf(list)
		kept = append(kept, run)
	}
	for name, content := range s.bucket.objects.Range {
		if run, isOfRun := catalog.RunOf(name.(string)); isOfRun && !slices.Contains(kept, run) {
			s.note("removed", name)
			s.bucket.removed.Store(name, content)
			s.bucket.objects.Delete(name)
		}
	}
}

// checkStubs requires that no replica is ready with a stub whose files have been removed.
func (s *schedule) checkStubs() {
	for i := range raft.Size {
		r := s.live(i)
		if r == nil {
			continue
		}
		for source := range r.Archived().Sources {
			if _, isRemoved := s.bucket.removed.Load(source); !isRemoved {
				continue
			}
			if s.tally("dangles"); r.Ready() {
				s.t.Errorf("broken promise: %c is ready, and reads %s, which is gone", 'A'+i, source)
			}
		}
	}
	if s.times("override") > 0 { // which may have gone back to old disks alone, so the operator turns to a mirror
		for name, content := range s.bucket.removed.Range {
			s.bucket.objects.Store(name, content)
		}
		s.bucket.removed.Clear()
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
		run := 100_000 + int(value) // of no backup that the schedule publishes
		file := catalog.File{Name: catalog.NewFileName(p.time, run), Info: dayfile.Info{Bytes: int64(len(encoded))}}
		s.bucket.objects.Store(file.Name, encoded)
		list := put(s.shard, catalog.NewListName(p.time, run), catalog.List{Parts: []catalog.Part{{Residue: series.Residue{Modulus: 1}, Files: []catalog.File{file}}}})
		offered := &piece.RemoteSeries{Key: one.Key, Fragments: []piece.Remote{{Summary: one.Summarize(), Block: remote.Block{
			Object: remote.Object{Name: file.Name, Size: file.Bytes}, Size: uint32(len(encoded)), Checksum: disk.Checksum(encoded),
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
			counts, _, err := r.Attach(ctx, gate, stub.ArchivedDay{Start: p.time, Source: list}, []*piece.RemoteSeries{offered})
			if err != nil || counts.Added == 0 || s.live(i) != r {
				s.history.end(o, unknown)
				return
			}
			s.note("attached", p, value)
			s.history.end(o, saved)
		})
	}
}
