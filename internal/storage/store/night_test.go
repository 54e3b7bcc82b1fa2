package store

import (
	"bytes"
	"math"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// nightStore returns a store in which each of a fleet's series has the same samples, and their keys in order.
func nightStore(t *testing.T, opts Options, count, samples int) (*Store, []series.Key) {
	s, values := newStore(t, opts), evenly(0, 1, samples, 0)
	for i := range values.Values {
		values.Values[i] = math.Sin(float64(i)) // which compresses badly
	}
	keys, items := make([]series.Key, count), make([]write, count)
	for i := range keys {
		keys[i] = fleetKey(i)
		items[i] = write{keys[i], values}
	}
	for part := range slices.Chunk(items, 100) {
		must(put(s, part...))
	}
	flush(t, s)
	slices.SortFunc(keys, func(a, b series.Key) int { return bytes.Compare(a, b) })
	return s, keys
}

// coldScan scans a store that is opened for the purpose, and returns its records and its disk.
func coldScan(t *testing.T, fs vfs.FS, req stream.Request, match string) ([]stream.Record, *slowDisk) {
	slow := &slowDisk{FS: fs}
	s := openStore(t, Options{FS: slow})
	records := must(drain(s.Scan(stream.Scan{Request: req}, filterFor(match))))
	synctest.Wait()
	check(t, s.Close())
	return records, slow
}

// A job's tasks each scan a range of keys, and may do so on different replicas.
func TestColdScansOfRangesFetchAboutWhatOneScanDoes(t *testing.T) {
	large(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const count, ranges, match = 30_000, 10, `{plan=~"p.7"}`
		mem := vfs.NewMem()
		s, keys := nightStore(t, Options{FS: mem}, count, 100)
		check(t, s.Close())
		req := stream.Request{End: day}
		want, whole := coldScan(t, mem, req, match)

		var (
			got     []stream.Record
			fetched int64
		)
		for part := range slices.Chunk(keys, count/ranges) {
			req.After, req.Through = series.After(req.Through, nil), part[len(part)-1]
			records, disk := coldScan(t, mem, req, match)
			got, fetched = append(got, records...), fetched+disk.fetched.Load()
		}
		check(t, compare(got, want))
		if once := whole.fetched.Load(); fetched > once*5/4 {
			t.Errorf("%d ranges fetch %d pages, and one scan %d", ranges, fetched, once)
		}
	})
}

func TestAColdScanReadsSeriesThatLieTogetherManyAtATime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const count = 2000
		mem := vfs.NewMem()
		s, _ := nightStore(t, Options{FS: mem}, count, 20)
		check(t, s.Close())
		records, disk := coldScan(t, mem, stream.Request{End: day}, "*")
		if len(records) != count || disk.reads > count/10 {
			t.Errorf("%d series took %d reads", len(records), disk.reads)
		}
	})
}

// A survey thins its scans, and a query in passes wants only some groups.
func TestAColdScanFetchesOnlyTheSeriesThatItWants(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		mem := vfs.NewMem()
		s, _ := nightStore(t, Options{FS: mem}, 3000, 300)
		check(t, s.Close())
		_, whole := coldScan(t, mem, stream.Request{End: day}, "*")
		records, thinned := coldScan(t, mem, stream.Request{End: day, Thin: 75}, "*")
		if some, all := thinned.fetched.Load(), whole.fetched.Load(); len(records) == 0 || some > all/5 {
			t.Errorf("%d series fetch %d pages, and all of them %d", len(records), some, all)
		}
	})
}

// It is not parallel, since it counts what the whole process allocates.
func TestAScanReusesTheMemoryOfTheLast(t *testing.T) {
	const scans = 20
	s, keys := nightStore(t, Options{}, 1000, 300)
	req, filter := stream.Request{End: day, Through: keys[300]}, filterFor(`{plan!="none",phase=~".+"}`)
	scan := func() {
		source := must(s.Scan(stream.Scan{Request: req}, filter))
		defer source.Close()
		for range 300 {
			must(source.Next())
		}
	}
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // the collector empties the pools
	scan()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range scans {
		scan()
	}
	runtime.ReadMemStats(&after)
	if garbage := (after.TotalAlloc - before.TotalAlloc) / scans; garbage > 32<<10 {
		t.Errorf("a scan leaves %d bytes of garbage", garbage)
	}
}
