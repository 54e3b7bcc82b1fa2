package store

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

var scale = flag.Int("scale", 1, "multiplies the data of TestMemoryIsBounded; at 10, it is 20 million samples or 2 million series")

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // empties pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func padded(i, size int) series.Key {
	id := fmt.Sprintf("%016x", series.Mix(uint64(i)))
	return must(series.KeyFromMap(map[string]string{"__name__": "m", "id": id, "text": strings.Repeat(id, size/len(id))}))
}

func TestMemoryIsBounded(t *testing.T) {
	large(t)
	const memory = 16 << 20
	for _, c := range []struct {
		name             string
		entries, samples int
		entry            func(i int) (series.Key, int64, int64)
	}{
		{"a series within one day", 2000, 1000, func(i int) (series.Key, int64, int64) { return numbered(1), int64(i) * 4000, 4 }},
		{"a series over decades", 2000, 1000, func(i int) (series.Key, int64, int64) { return numbered(1), int64(i) * 60e6, 60_000 }},
		{"many series", 200_000, 1, func(i int) (series.Key, int64, int64) { return padded(i, 288), 0, 1 }},
		{"the largest labels", 2000, 1, func(i int) (series.Key, int64, int64) { return padded(i, series.MaxLabelBytes-64), 0, 1 }},
	} {
		t.Run(c.name, func(t *testing.T) {
			dir, entries := t.TempDir(), c.entries**scale
			check(t, Format(vfs.Default, dir, testID, nil))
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
				if data = encoder.Append(data, key, run(start, step, c.samples, float64(i))); len(data) > 256<<10 || i%(entries/40) == 0 || i == entries-1 {
					must(s.Write(t.Context(), data))
					data = data[:0]
				}
				if i%(entries/40) == 0 {
					peak = max(peak, liveHeap()-base)
				}
			}
			s.jobs.running.Wait()
			base = liveHeap()
			source := must(s.Scan(everything(s), compile(`{id=~".*[0-9a-f].*"}`)))
			defer source.Close()
			var samples, scanPeak int64
			for n := 0; ; n++ {
				r, err := source.Next()
				if errors.Is(err, io.EOF) {
					break
				}
				if samples += int64(must(r, err).Summary().Count); n&(n-1) == 0 {
					scanPeak = max(scanPeak, liveHeap()-base)
				}
			}
			t.Logf("%d samples in %d segments; the store held %d KiB and the scan %d KiB", samples, s.Stats().Segments, peak>>10, scanPeak>>10)
			if samples != int64(entries*c.samples) || peak > memory || scanPeak > ScanBytes {
				t.Fail()
			}
		})
	}
}

// fill writes count series for one day.
func fill(t *testing.T, s *Store, count int, day int64, key func(int) series.Key) {
	var (
		encoder batch.Encoder
		data    []byte
	)
	for i := range count {
		data = encoder.Append(data, key(i), run(day*chunk.Window, 60_000, 1, float64(i)))
	}
	must(s.Write(t.Context(), data))
	s.jobs.running.Wait()
}

// A meteredFS counts reads, and one that reads ahead once for each page in it.
type meteredFS struct {
	vfs.FS
	reads *atomic.Int64
}

func (fs meteredFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	return meteredFile{file, fs.reads}, err
}

type meteredFile struct {
	vfs.File
	reads *atomic.Int64
}

func (f meteredFile) ReadAt(p []byte, offset int64) (int, error) {
	f.reads.Add(int64(max(1, len(p)/(4<<10))))
	return f.File.ReadAt(p, offset)
}

func TestCostFollowsTheResult(t *testing.T) {
	large(t)
	t.Parallel()
	var reads atomic.Int64
	s := openStore(t, Options{Memory: 32 << 20, FS: meteredFS{newDisk(t), &reads}})
	fill(t, s, 200_000, 0, numbered)
	scan := func(match string, day int64) (records int, _ int64) {
		reads.Store(0)
		records, _ = drain(must(s.Scan(stream.Request{Start: day * chunk.Window, End: series.MaxTime, Content: stream.Digests}, compile(match))))
		return records, reads.Load()
	}
	reads.Store(0)
	for _, layer := range s.view.Load().segments {
		c := layer.Cursor(nil, 0) // which reads a page at a time
		for check(t, c.Seek(nil)); c.Key() != nil; {
			check(t, c.Next())
		}
	}
	wholeIndex := reads.Load()
	// Any selector costs a few reads for each group of postings, and a store this small has
	// small groups. Beyond that, a series may cost one read, and its prefix none.
	_, groups := scan(`{id="none"}`, 0)
	if groups > wholeIndex/10 {
		t.Errorf("finding nothing takes %d reads, where the whole index takes %d", groups, wholeIndex)
	}
	for match, want := range map[string]int{`{id="0054321"}`: 1, `{id=~"005432.*"}`: 10, `{id=~"none.*"}`: 0} {
		if records, reads := scan(match, 0); records != want || reads > groups+int64(want) {
			t.Errorf("%s gave %d records for %d reads, where finding nothing takes %d", match, records, reads, groups)
		}
	}
	if records, reads := scan(`{id=~".+"}`, 1); records != 0 || reads != 0 {
		t.Errorf("an empty day gave %d records for %d reads", records, reads)
	}
}

func TestAThinnedListingIsExact(t *testing.T) {
	t.Parallel()
	const count = 5000
	m := model{}
	for i := range count {
		m.write(numbered(i), run(0, 1, 1, 0), false, 0, new(Result))
	}
	for _, memory := range []int64{1 << 20, 1 << 30} { // mostly sealed, and fresh
		s := openStore(t, Options{FS: newDisk(t), Memory: memory})
		fill(t, s, count, 0, numbered)
		for _, thin := range []int{0, 5, piece.SampleThin / 2, piece.SampleThin, 3 * piece.SampleThin} {
			for _, filter := range []selector.Filter{{nil}, compile(`{__name__="m",id=~".*[37]"}`)} {
				req := stream.Request{End: 1, Content: stream.Keys, Thin: thin}
				sameLines(t, must(describe(must(s.Scan(req, filter)), nil)), m.records(req, filter))
			}
		}
	}
}

func TestALongFruitlessScanReportsProgress(t *testing.T) {
	large(t)
	t.Parallel()
	for _, memory := range []int64{1 << 20, 1 << 30} { // sealed, and fresh
		s := openStore(t, Options{FS: newDisk(t), Memory: memory})
		fill(t, s, 40_000, 0, numbered)
		fill(t, s, 1, 0, func(int) series.Key { return numbered(1e6) })
		source := must(s.Scan(everything(s), compile(`{id=~".*x.*|1000000"}`)))
		first := must(source.Next())
		if first.Kind() != stream.Progress || bytes.Compare(first.Key(), numbered(1e6)) >= 0 {
			t.Errorf("with %d bytes, the first record is of kind %d at %v", memory, first.Kind(), first.Key())
		}
		if records, _ := drain(source); records != 1 {
			t.Errorf("with %d bytes, there are %d records", memory, records)
		}
	}
}

func TestLabelValuesBeyondOnePass(t *testing.T) {
	large(t)
	t.Parallel()
	const count = 6000
	s, m := openStore(t, Options{FS: newDisk(t), Memory: 2 << 20}), model{}
	// The values run against the order of their series.
	key := func(i int) series.Key {
		return must(series.KeyFromMap(map[string]string{"a": fmt.Sprint(series.Mix(uint64(i))), "b": fmt.Sprintf("%0300d", i/2), "c": fmt.Sprint(i % 3)}))
	}
	fill(t, s, count, 0, key)
	for i := range count {
		m.write(key(i), run(0, 1, 1, 0), false, 0, new(Result))
	}
	req := stream.Request{End: 1, Content: stream.LabelValues, Label: "b"}
	for _, filter := range []selector.Filter{{nil}, compile(`{c="1"}`)} {
		sameLines(t, must(describe(must(s.Scan(req, filter)), nil)), m.records(req, filter))
	}
}

func TestSegmentsStayFewOverAYear(t *testing.T) {
	large(t)
	t.Parallel()
	s := openStore(t, Options{FS: newDisk(t), Memory: 16 << 10})
	for day := range int64(365) {
		fill(t, s, 200, day, numbered)
		if v := s.view.Load(); exceeds(v.segments, softLimit) {
			t.Fatalf("%d segments after %d days", len(v.segments), day)
		}
		if day == 29 {
			if some := s.view.Load().within(10*chunk.Window, 11*chunk.Window-1).segments; len(some) > 2 {
				t.Errorf("a finished day is in %d segments", len(some))
			}
		}
	}
	if _, samples := drain(must(s.Scan(everything(s), selector.Filter{nil}))); samples != 365*200 {
		t.Errorf("%d samples are left", samples)
	}
}
