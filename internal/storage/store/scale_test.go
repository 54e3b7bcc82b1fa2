package store

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/budget"
	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

var scale = flag.Int("scale", 1, "multiplies the data of TestMemoryIsBounded")

func large(t *testing.T) {
	if long.Short() {
		t.Skip("too large for a short run")
	}
}

// liveHeap returns what a collection finds alive.
// The heap's size would also count the garbage that merges make afterwards.
func liveHeap() int64 {
	runtime.GC()
	runtime.GC() // empties pools
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	return int64(live[0].Value.Uint64())
}

func padded(i, size int) series.Key {
	id := fmt.Sprintf("%016x", series.Mix(uint64(i)))
	return fmt.Appendf(nil, "__name__\x00m\x00id\x00%s\x00text\x00%s\x00", id, strings.Repeat(id, size/len(id)))
}

// hasExactHeap reports whether collections stop the world. If not, it runs the test in a process where they do.
// A concurrent collection counts as live all that the store's jobs allocate meanwhile, which can be megabytes of garbage.
func hasExactHeap(t *testing.T) bool {
	const setting = "gcstoptheworld=1"
	if os.Getenv("GODEBUG") == setting {
		return true
	}
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v", fmt.Sprint("-scale=", *scale))
	child.Env = append(os.Environ(), "GODEBUG="+setting)
	output, err := child.CombinedOutput()
	t.Logf("%s", output)
	check(t, err)
	return false
}

func TestMemoryIsBounded(t *testing.T) {
	long.Only(t)
	if large(t); !hasExactHeap(t) {
		return
	}
	const memory = 12 << 20 // two thirds of what a node of 64 MiB gives its store
	one := numbered(1)
	for _, c := range []struct {
		name             string
		entries, samples int
		entry            func(i int) (key series.Key, start, step int64)
	}{
		{"a series within one day", 2000, 1000, func(i int) (series.Key, int64, int64) { return one, int64(i) * 4000, 4 }},
		{"a series over decades", 2000, 1000, func(i int) (series.Key, int64, int64) {
			return one, int64(i) * 60e6, minute
		}},
		{"a sample a day", 280_000, 1, func(i int) (series.Key, int64, int64) { return one, int64(i) * day, 1 }},
		{"many series", 200_000, 1, func(i int) (series.Key, int64, int64) { return padded(i, 288), 0, 1 }},
		{"the largest labels", 2000, 1, func(i int) (series.Key, int64, int64) {
			return padded(i, series.MaxLabelBytes-64), 0, 1
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			dir, entries := t.TempDir(), c.entries**scale
			check(t, Format(vfs.Default, dir, testID))
			base := liveHeap()
			s := must(Open(dir, testID, Options{Memory: memory}))
			defer func() { check(t, s.Close()) }()
			var (
				encoder batch.Encoder
				data    []byte
				peak    int64
			)
			for i := range entries {
				key, start, step := c.entry(i)
				data = encoder.Append(data, testHasher.ID(key), key, evenly(start, step, c.samples, math.Sqrt(float64(i))))
				measure := i%(entries/20) == 0 || i == entries-1
				if len(data) > 256<<10 || measure {
					cmd, _, err := s.Prepare(data, false)
					must(apply(s, must(cmd, err)))
					data = data[:0]
				}
				if measure {
					peak = max(peak, liveHeap()-base)
				}
			}
			s.jobs.Settle()
			samples, scanPeak := measureScan(s)
			t.Logf("%d samples in %d files; the store held %d KiB and the scan %d KiB",
				samples, s.Stats().Files, peak>>10, scanPeak>>10)
			if samples != int64(entries*c.samples) || peak > memory || scanPeak > budget.ScanBytes {
				t.Fail()
			}
		})
	}
}

func measureScan(s *Store) (samples, peak int64) {
	base := liveHeap()
	source := must(s.Scan(stream.Scan{Request: stream.Request{End: series.MaxTime}}, filterFor(`{id=~".*[0-9a-f].*"}`)))
	defer source.Close()
	for n := 0; ; n++ {
		r, err := source.Next()
		if errors.Is(err, io.EOF) {
			return samples, peak
		}
		samples += int64(must(r, err).Summary().Count)
		if n&(n-1) == 0 {
			peak = max(peak, liveHeap()-base)
		}
	}
}

func TestCostFollowsTheResult(t *testing.T) {
	large(t)
	t.Parallel()
	metered := &meteredDisk{FS: vfs.NewMem()}
	s := newStore(t, Options{FS: metered, Memory: 32 << 20})
	saveMinute(t, s, model{}, 0, 150_000, 0)
	flush(t, s)
	scan := func(match string, start int64) (records int, pages int64) {
		metered.pages.Store(0)
		req := stream.Request{Start: start, End: series.MaxTime, Content: stream.Digests}
		found := must(drain(s.Scan(stream.Scan{Request: req}, filterFor(match))))
		return len(found), metered.pages.Load()
	}
	_, whole := scan("*", 0)
	// Any selector costs a few reads for each group of postings, and a store this small has small groups.
	_, groups := scan(`{id="none"}`, 0)
	if groups > whole/10 {
		t.Errorf("finding nothing takes %d reads, and finding everything %d", groups, whole)
	}
	counts := map[string]int{`{id="meter-0054321"}`: 1, `{id=~"meter-005432.*"}`: 10, `{id=~"none.*"}`: 0}
	for match, want := range counts {
		if records, pages := scan(match, 0); records != want || pages > groups+4*int64(want) {
			t.Errorf("%s gave %d records for %d reads, where finding nothing takes %d", match, records, pages, groups)
		}
	}
	if _, pages := scan("metric1x", 0); pages > groups/2 {
		t.Errorf("finding no such metric takes %d reads, and no such label %d", pages, groups)
	}
	if records, pages := scan(`{id=~".+"}`, day); records != 0 || pages != 0 {
		t.Errorf("an empty day gave %d records for %d reads", records, pages)
	}
}

func TestALongFruitlessScanReportsProgress(t *testing.T) {
	large(t)
	t.Parallel()
	const count = 40_000
	for _, memory := range []int64{1 << 20, 1 << 30} { // sealed, and in memory
		s := newStore(t, Options{FS: vfs.NewMem(), Memory: memory})
		// The two series that are found come last by key, and have all others between their numbers.
		last := numbered(3*count + 2)
		save(t, s, last, evenly(0, 1, 2, 1))
		saveMinute(t, s, model{}, 0, count, 0)
		save(t, s, numbered(3*count+5), evenly(0, 1, 2, 1))
		for match, start := range map[string]int64{`{id=~".*x.*|meter-012000."}`: 0, "*": 1} {
			source := must(s.Scan(stream.Scan{Request: stream.Request{Start: start, End: day}}, filterFor(match)))
			if first := must(source.Next()); first.Kind() != stream.Progress || bytes.Compare(first.Key(), last) >= 0 {
				t.Errorf("with %d bytes, the first record of %s is of kind %d at %v", memory, match, first.Kind(), first.Key())
			}
			if records := must(drain(source, nil)); len(records) != 2 {
				t.Errorf("with %d bytes, %s has %d records", memory, match, len(records))
			}
		}
	}
}

func TestAWaitingScanKeepsNoSealedMemtable(t *testing.T) {
	s, m := newStore(t, Options{}), model{}
	saveMinute(t, s, m, 0, 10, 0)
	req := stream.Request{End: series.MaxTime}
	source := must(s.Scan(stream.Scan{Request: req}, everything))
	must(source.Next())
	first := weak.Make(s.versions.Current().Active)
	flush(t, s)
	runtime.GC()
	if first.Value() != nil {
		t.Error("the sealed memtable is still in memory")
	}
	check(t, compare(must(drain(source, nil)), m.records(req, everything)[1:]))
}

func TestADayBecomesOneSegmentHoursAfterMidnight(t *testing.T) {
	long.Only(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s, m := newStore(t, Options{Memory: 400 << 10}), model{}
		midnight := chunk.WindowStart(time.Now().UnixMilli()) + day
		for at := midnight - day; at < midnight+6*minute; at += minute {
			saveMinute(t, s, m, 0, 20, at)
			time.Sleep(time.Minute)
			if n := len(s.versions.Current().Segments); n > 7 {
				t.Fatalf("there are %d segments at %v", n, time.Now())
			}
		}
		isMerged := func() bool {
			synctest.Wait()
			return slices.ContainsFunc(s.versions.Current().Segments, func(f *version.SegmentFile) bool { return f.Samples == 20*1440 })
		}
		time.Sleep(53 * time.Minute)
		if isMerged() {
			t.Error("the day was merged in the hour of its export")
		}
		time.Sleep(5*time.Hour + 2*compact.TickInterval)
		if !isMerged() {
			t.Errorf("the day is not in one segment: %+v", s.Stats())
		}
		holds(t, s, m)

		time.Sleep(compact.TickInterval)
		synctest.Wait()
		if s.jobs.Settle() || s.versions.Current().MemtableBytes() > 0 || s.Durable() != s.Applied() {
			t.Error("the idle store has a timer, or samples in memory")
		}
	})
}

// A slowDisk takes a millisecond over each read that was not announced.
type slowDisk struct {
	vfs.FS
	reads, waits int
	fetched      atomic.Int64 // pages
}

func (d *slowDisk) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, opts...)
	return &slowFile{File: f, owner: d, cached: make(map[int64]bool)}, err
}

type slowFile struct {
	vfs.File
	owner *slowDisk

	mu     sync.Mutex
	cached map[int64]bool
}

func (f *slowFile) Prefetch(offset, length int64) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for page := offset >> 12; page<<12 < offset+length; page++ {
		if !f.cached[page] {
			f.cached[page] = true
			f.owner.fetched.Add(1)
		}
	}
	return nil
}

func (f *slowFile) ReadAt(p []byte, offset int64) (int, error) {
	f.mu.Lock()
	cached := f.cached[offset>>12] && f.cached[(offset+int64(len(p))-1)>>12]
	f.mu.Unlock()
	if f.owner.reads++; !cached {
		f.owner.waits++
		time.Sleep(time.Millisecond)
	}
	_ = f.Prefetch(offset, int64(len(p)))
	return f.File.ReadAt(p, offset)
}

func TestAColdScatteredScanAnnouncesItsReads(t *testing.T) {
	large(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const count = 30_000
		mem := vfs.NewMem()
		s := newStore(t, Options{FS: mem})
		samples := evenly(0, 1, 150, math.Pi)
		for part := range slices.Chunk(make([]write, count), 500) {
			for i := range part {
				part[i] = write{numbered(int(s.Applied())*len(part) + i), samples}
			}
			must(put(s, part...))
		}
		flush(t, s)
		check(t, s.Close())
		slow := &slowDisk{FS: mem}
		records := must(drain(openStore(t, Options{FS: slow}).Scan(stream.Scan{Request: stream.Request{End: day}}, filterFor(`{id=~".*0"}`))))
		if len(records) != count/10 || slow.waits > len(records)/10 {
			t.Errorf("%d series took %d reads that were not announced", len(records), slow.waits)
		}
	})
}

// Fragments interleave in the stores of earlier releases, and where samples came late.
func TestAColdScanOfDigestsAnnouncesTheChunksOfFragmentsThatInterleave(t *testing.T) {
	large(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const count = 20_000
		mem := vfs.NewMem()
		s := newStore(t, Options{FS: mem})
		for first := range int64(2) {
			items, samples := make([]write, count), evenly(first, 2, 300, 0)
			for i := range samples.Values {
				samples.Values[i] = math.Sin(float64(i)) // which compresses badly, so that the chunks lie far apart
			}
			for i := range items {
				items[i] = write{numbered(i), samples}
			}
			for part := range slices.Chunk(items, 100) {
				must(put(s, part...))
			}
			flush(t, s)
		}
		check(t, s.Close())
		slow := &slowDisk{FS: mem}
		s = openStore(t, Options{FS: slow})
		records := must(drain(s.Scan(stream.Scan{Request: stream.Request{End: day, Content: stream.Digests}}, filterFor(`{id=~".*0"}`))))
		if segments := len(s.versions.Current().Segments); segments != 2 || len(records) != count/10 || slow.waits > len(records) {
			t.Errorf("%d series in %d segments took %d reads that were not announced", len(records), segments, slow.waits)
		}
	})
}

func TestShuffledWritesToAColdDiskAnnounceTheirReads(t *testing.T) {
	large(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const count, days = 40, 2000
		mem, m := vfs.NewMem(), model{}
		s := newStore(t, Options{FS: mem})
		for i := range count {
			save(t, s, numbered(i), evenly(0, 2*day, days, 1))
			m.add(numbered(i), evenly(0, 2*day, days, 1))
		}
		flush(t, s)
		check(t, s.Close())
		slow := &slowDisk{FS: mem}
		s = openStore(t, Options{FS: slow})
		var items []write
		for i := range count * 10 {
			items = append(items, write{numbered(i % count), evenly(int64(i*7919%days*2+1)*day, 1, 1, 2)})
			m.add(items[i].key, items[i].samples)
		}
		items = append(items, write{numbered(count - 1), evenly(100*day, 1, 1, 2)})
		if refusals := must(put(s, items...)).Refusals; len(refusals) != 1 || slow.waits > len(items)/8 {
			t.Errorf("%d samples took %d reads that were not announced, with the refusals %v", len(items), slow.waits, refusals)
		}
		holds(t, s, m)
	})
}
