package store

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A quotaDisk is a real folder of some size, which counts the blocks that its files have.
type quotaDisk struct {
	vfs.FS
	dir        string
	size, peak atomic.Int64
}

func (d *quotaDisk) used() (bytes int64) {
	counted := make(map[uint64]bool)
	for _, name := range must(d.List(d.dir)) {
		if info, err := os.Stat(filepath.Join(d.dir, name)); err == nil {
			if stat := info.Sys().(*syscall.Stat_t); !counted[stat.Ino] && strings.HasSuffix(name, version.SegmentSuffix) {
				counted[stat.Ino], bytes = true, bytes+stat.Blocks*512
			}
		}
	}
	return bytes
}

// GetDiskUsage is called before and after each job, and during it.
func (d *quotaDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	used := d.used()
	d.peak.Store(max(d.peak.Load(), used))
	return vfs.DiskUsage{AvailBytes: uint64(max(d.size.Load()-used, 0))}, nil
}

// Remove comes when both the inputs and the outputs of a job are there.
func (d *quotaDisk) Remove(name string) error {
	d.peak.Store(max(d.peak.Load(), d.used()))
	return d.FS.Remove(name)
}

func TestASegmentOfMonthsIsDividedWithinTheFreeSpace(t *testing.T) {
	long.Only(t)
	large(t)
	t.Parallel()
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		const days, count = 40, 60
		d, m := &quotaDisk{FS: vfs.Default, dir: dir}, model{}
		d.size.Store(math.MaxInt64)
		check(t, Format(d, dir, testID))
		s := must(Open(dir, testID, Options{FS: d, Version3: never}))
		defer func() { check(t, s.Close()) }()
		for i := range count {
			samples := evenly(epoch, 2*minute, days*720, 0)
			for j := range samples.Values {
				samples.Values[j] = math.Sqrt(float64(i + j))
			}
			save(t, s, numbered(i), samples)
			m.add(numbered(i), samples)
		}
		flush(t, s)
		held := d.used()
		d.size.Store(held + held/5)
		reopen := func() {
			check(t, s.Close())
			s = must(Open(dir, testID, Options{FS: d, Memory: 2 << 20}))
		}
		if n := len(s.versions.Current().Segments); n != 1 {
			t.Fatalf("there are %d segments", n)
		}

		// A snapshot keeps the segment from shrinking, and so holds it after its first front.
		check(t, s.Close())
		var agreed atomic.Bool
		s = must(Open(dir, testID, Options{FS: d, Memory: 2 << 20, Version3: agreed.Load}))
		whole := must(s.Snapshot())
		agreed.Store(true)
		leaveAlone()
		if segments := s.versions.Current().Segments; !hasMoved(segments) {
			t.Fatalf("no front has moved, of %d segments", len(segments))
		}
		begun := must(s.Snapshot())
		var copies []*Store
		for _, snapshot := range []*Snapshot{whole, begun} {
			copied := vfs.NewMem()
			check(t, Restore(copied, testDir, testID, io.NewSectionReader(snapshot, 0, snapshot.Size)))
			copies = append(copies, openStore(t, Options{FS: copied}))
		}
		leaveAlone()
		for _, store := range append(copies, s) {
			holds(t, store, m)
			if scrubAll(t, store); store.Stats().DamagedFiles > 0 {
				t.Fatal("files are damaged")
			}
		}

		must(apply(s, deletion(s, `{zone="1"}`, epoch+day/2, epoch+2*day)))
		m.remove(filterFor(`{zone="1"}`), epoch+day/2, epoch+2*day)
		must(apply(s, CutoffCommand(epoch+day)))
		must(apply(s, PurgeCommand(epoch+day)))
		m.remove(everything, series.MinTime, epoch+day-1)
		flush(t, s)
		whole.Close()
		begun.Close()
		reopen()
		leaveAlone()
		holds(t, s, m)
		if n, peak := len(s.versions.Current().Segments), d.peak.Load(); n != days-1 || peak > held*11/10 {
			t.Errorf("%d bytes lie in %d segments, and took %d on the way", held, n, peak)
		}
	})
}

func hasMoved(segments []*version.SegmentFile) bool {
	return len(version.Where(segments, func(f *version.SegmentFile) bool { return f.Moved.Pages > 0 })) > 0
}

// What is left of a segment keeps keys of its front: one in the manifest, and others in its directory.
func TestADeletedKeyLeavesWhatIsLeftOfASegment(t *testing.T) {
	long.Only(t)
	withGiant(t, vfs.Default, func(t *testing.T, g *giant) {
		g.upgrade(g.held)
		leaveAlone()
		rest := version.Where(g.versions.Current().Segments, func(f *version.SegmentFile) bool { return f.Moved.Pages > 0 })
		if len(rest) != 1 {
			t.Fatalf("%d segments have lost a front", len(rest))
		}
		isNamed := func(key series.Key) bool {
			return slices.ContainsFunc(g.versions.Current().Segments, func(f *version.SegmentFile) bool {
				return bytes.Contains(must(os.ReadFile(f.Disk.Path)), key.Get("id"))
			})
		}
		text, deleted := must(os.ReadFile(rest[0].Disk.Path)), 0
		for i := range giantSeries {
			key := numbered(i)
			if deleted == 2 || bytes.Compare(key, rest[0].Moved.End().Key) >= 0 || !bytes.Contains(text, key.Get("id")) {
				continue
			}
			deleted++
			match := fmt.Sprintf("{id=%q}", key.Get("id"))
			must(apply(g.Store, deletion(g.Store, match, series.MinTime, series.MaxTime)))
			g.model.remove(filterFor(match), series.MinTime, series.MaxTime)
			if leaveAlone(); isNamed(key) {
				t.Errorf("%v is still on the disk", key)
			}
		}
		if holds(t, g.Store, g.model); deleted == 0 {
			t.Error("the rest names no series of its front")
		}
	})
}
