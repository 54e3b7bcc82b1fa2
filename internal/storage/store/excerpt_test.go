package store

import (
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/daily"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

const (
	hour = 60 * minute
	oslo = "Europe/Oslo"
	// tenth picks one series in ten, all over the order of the keys.
	tenth = `{id=~".*7"}`
)

func dailyJob(match, zone string, days int) daily.Job {
	return daily.Job{Read: daily.Read{Selectors: must(selector.Unlimited().Parse(match)), Zone: zone}, Days: days}
}

func expecting(jobs ...daily.Job) func() []daily.Job { return func() []daily.Job { return jobs } }

// nights is a store with three days of some series, of which the last is in three segments.
type nights struct {
	*testing.T
	*Store
	disk *sizedDisk
	jobs []daily.Job
}

// clockChange is the midnight before Oslo's clocks went forward, on 28 March 1999. It begins the second of the three days.
const clockChange = epoch + 86*day

// The second night is 23 hours long.
var (
	shortNight = stream.Request{Start: clockChange - hour, End: clockChange + 22*hour - 1}
	lastNight  = stream.Request{Start: shortNight.End + 1, End: shortNight.End + day}
)

func withNights(t *testing.T, count int, test func(*nights)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := &nights{T: t, disk: newSizedDisk()}
		n.Store = newStore(t, n.options(n.disk))
		const step = 3 * minute
		start := clockChange - day
		for _, hours := range []int64{24, 24, 16, 7, 1} {
			samples := evenly(start, step, int(hours*hour/step), 0)
			for i := range samples.Values {
				samples.Values[i] = math.Sin(float64(i)) // which compresses badly
			}
			for i := range count {
				save(t, n.Store, numbered(i), samples)
			}
			flush(t, n.Store)
			start += hours * hour
		}
		test(n)
	})
}

func (n *nights) options(fs vfs.FS) Options {
	return Options{FS: fs, DailyJobs: func() []daily.Job { return n.jobs }}
}

func (n *nights) learn(jobs ...daily.Job) {
	n.jobs = jobs
	n.ReviewJobs()
	synctest.Wait()
}

// read scans a cold copy of the store in some ranges of keys. It returns the records, and the bytes that the disk has fetched.
func (n *nights) read(req stream.Request, match string, borders ...series.Key) (records []stream.Record, _ *slowDisk) {
	check(n, n.Close())
	slow := &slowDisk{FS: n.disk}
	n.Store = openStore(n, n.options(slow))
	for _, through := range append(borders, nil) {
		req.After, req.Through = series.After(req.Through, nil), through
		records = append(records, must(drain(n.Scan(stream.Scan{Request: req}, filterFor(match))))...)
	}
	synctest.Wait()
	check(n, n.Close())
	n.Store = openStore(n, n.options(n.disk))
	return records, slow
}

func (d *slowDisk) bytes() int { return int(d.fetched.Load()) << 12 }

func digestsOf(req stream.Request) stream.Request {
	req.Content = stream.Digests
	return req
}

// requireCheap checks that a night has the same samples as by a selector without excerpts, and that little else is read.
func (n *nights) requireCheap(req stream.Request) {
	n.Helper()
	want, scattered := n.read(req, `{id=~"m.*7"}`)
	sent := len(slices.Concat(want...))
	got, data := n.read(req, tenth)
	digests, witness := n.read(digestsOf(req), tenth)
	check(n, compare(got, want))
	check(n, compare(digests, want))
	if data.bytes() > sent*5/4 || witness.bytes() > sent/5 || scattered.bytes() < 2*sent {
		n.Errorf("%d bytes take %d, and %d on the witness; without excerpts %d", sent, data.bytes(), witness.bytes(), scattered.bytes())
	}
}

func (n *nights) excerptFiles() []string {
	paths, _, err := n.versions.List()
	check(n, err)
	return version.Where(paths, func(path string) bool { return strings.HasSuffix(path, version.ExcerptSuffix) })
}

func TestANightReadsOnlyWhatItSends(t *testing.T) {
	long.Only(t)
	withNights(t, 1500, func(n *nights) {
		raw := dailyJob(tenth, oslo, 2)
		n.learn(raw)
		n.requireCheap(shortNight)
		n.requireCheap(lastNight)

		stepped := raw
		stepped.Start, stepped.End = 1-16*minute, 1-5*minute
		n.learn(raw, stepped)
		n.requireCheap(stream.Request{Start: lastNight.Start + stepped.Start, End: lastNight.End + stepped.End})
		if stats := n.Stats(); stats.ExcerptBytes > stats.DiskBytes/9 {
			n.Errorf("two jobs of a tenth of %d bytes keep %d", stats.DiskBytes, stats.ExcerptBytes)
		}

		save(n, n.Store, numbered(7), evenly(lastNight.Start+hour+1, day/2, 2, 5))
		must(apply(n.Store, must(prepare(n.Store, itemsOf(numbered(17), evenly(lastNight.Start, day/2, 2, 6)), true))))
		must(apply(n.Store, deletion(n.Store, `{id="meter-0000027"}`, lastNight.Start-hour, lastNight.Start+hour)))
		flush(n, n.Store)
		n.requireCheap(lastNight)
		leaveAlone() // the last merge
		n.requireCheap(lastNight)

		if n.learn(); len(n.excerptFiles()) > 0 {
			n.Errorf("%q outlive their job", n.excerptFiles())
		}
	})
}

func TestALookBackCutsTheExcerptsWithoutReadingTheirOrigins(t *testing.T) {
	long.Only(t)
	withNights(t, 1500, func(n *nights) {
		raw := dailyJob(tenth, oslo, 2)
		n.learn(raw)
		leaveAlone()
		check(n, n.Close())
		slow := &slowDisk{FS: n.disk}
		n.Store = openStore(n, n.options(slow))
		before, stepped := n.excerptFiles(), raw
		stepped.Start = 1 - 5*minute
		n.learn(raw, stepped)
		time.Sleep(time.Minute)
		if held := n.Stats().ExcerptBytes; slices.Equal(before, n.excerptFiles()) || int64(slow.bytes()) > held*3/2 {
			n.Errorf("%d bytes of excerpts were made anew by reading %d, or not at all", held, slow.bytes())
		}
		n.requireCheap(stream.Request{Start: lastNight.Start + stepped.Start, End: lastNight.End})
	})
}

func TestAnExcerptServesOnlyScansOfItsOwnSeries(t *testing.T) {
	withNights(t, 100, func(n *nights) {
		for _, match := range []string{`{zone=~"1|2"}`, `{zone="1"}`, `metric1{zone="2"}`, `{zone=~"1|3"}`, `{zone!="1",id!=""}`, "*"} {
			n.learn()
			want, _ := n.read(lastNight, match)
			n.learn(dailyJob(`metric1{zone=~"1|2"}`, oslo, 1), dailyJob(`metric2{zone="1"}`, oslo, 1))
			got, _ := n.read(lastNight, match)
			check(n, compare(got, want))
		}
	})
}

func TestEachRangeOfANightTakesFewReads(t *testing.T) {
	withNights(t, 1500, func(n *nights) {
		n.learn(dailyJob(tenth, oslo, 1))
		want, whole := n.read(lastNight, tenth)
		const ranges, files = 5, 4
		var borders []series.Key
		for i := 1; i < ranges; i++ {
			borders = append(borders, want[i*len(want)/ranges].Key())
		}
		got, disk := n.read(lastNight, tenth, borders...)
		check(n, compare(got, want))
		if disk.reads > 4*ranges*files || disk.waits > files || disk.bytes() > whole.bytes() {
			n.Errorf("%d reads, of which %d wait, fetch %d bytes; one scan %d", disk.reads, disk.waits, disk.bytes(), whole.bytes())
		}
		must(drain(n.Scan(stream.Scan{Request: stream.Request{End: series.MaxTime, Through: series.Key{0}}}, filterFor(tenth))))
		if all := n.versions.Current().Excerpts; all[len(all)-1].Parts[0].Announced.Load() != 0 {
			n.Error("a scan of no series has fetched pages")
		}
	})
}

// The last night begins two hours before the end of the second day.
func TestAJobOfMostSeriesReadsOnlyTheEdgeOfTheDayBefore(t *testing.T) {
	withNights(t, 300, func(n *nights) {
		early := stream.Request{Start: lastNight.Start - hour, End: lastNight.End}
		stepped := dailyJob("*", oslo, 1)
		stepped.Start = 1 - 16*minute
		requests := []stream.Request{lastNight, {Start: lastNight.Start + stepped.Start, End: lastNight.End}, {Start: lastNight.Start + hour, End: lastNight.End}, early}
		var want [][]stream.Record
		for _, req := range requests {
			records, _ := n.read(req, "*")
			want = append(want, records)
		}
		n.learn(dailyJob("*", oslo, 1), stepped)
		for i, req := range requests {
			got, disk := n.read(req, "*")
			check(n, compare(got, want[i]))
			if sent := len(slices.Concat(got...)); (disk.bytes() < sent*5/4) != (req.Start != early.Start) {
				n.Errorf("from %d on, %d bytes take %d", req.Start, sent, disk.bytes())
			}
		}
	})
}

// The seventh release told an edge from a full copy by a field, which the sixth drops from the manifest.
func TestAnEdgeThatWasStoredAsAFullCopyIsMadeAgain(t *testing.T) {
	withNights(t, 300, func(n *nights) {
		dayBefore := stream.Request{Start: lastNight.Start - day, End: lastNight.Start - 1}
		want, _ := n.read(dayBefore, "*")
		n.learn(dailyJob("*", oslo, 1))
		edges := func() []*version.Excerpt {
			return version.Where(n.versions.Current().Excerpts, func(e *version.Excerpt) bool { return e.Form == version.Edge })
		}
		stored := edges()
		for _, e := range stored {
			e.Form = version.FullCopy
		}
		check(n, compare(must(drain(n.Scan(stream.Scan{Request: dayBefore}, filterFor("*")))), want))
		check(n, n.versions.Commit(nil, nil, func(*version.Contents) {}))
		if slices.ContainsFunc(n.versions.Current().Excerpts, func(e *version.Excerpt) bool { return slices.Contains(stored, e) }) {
			n.Error("a new manifest has such an edge")
		}
		n.learn(dailyJob("*", oslo, 1))
		if len(stored) == 0 || len(edges()) != len(stored) {
			n.Errorf("of %d edges, %d were made again", len(stored), len(edges()))
		}
	})
}

func TestAJobOfMostSeriesKeepsOnlySummariesAndAnEdge(t *testing.T) {
	withNights(t, 300, func(n *nights) {
		save(n, n.Store, numbered(7), evenly(shortNight.Start+1, day/2, 2, 5)) // the witness has to decode around these
		flush(n, n.Store)
		want, cut := n.read(digestsOf(shortNight), "*")
		n.learn(dailyJob("*", oslo, 2))
		got, witness := n.read(digestsOf(shortNight), "*")
		samples, _ := n.read(shortNight, "*")
		check(n, compare(got, want))
		check(n, compare(samples, want))
		if witness.bytes() > cut.bytes()/10 {
			n.Errorf("the witness reads %d bytes, and before %d", witness.bytes(), cut.bytes())
		}
		var edges int64
		for _, e := range n.versions.Current().Excerpts {
			if e.Form == version.Edge {
				edges += e.Bytes()
			}
		}
		// The edge has two of the 72 hours, and its own index.
		if stats := n.Stats(); edges > stats.DiskBytes/30 || stats.ExcerptBytes-edges > stats.DiskBytes/60 {
			n.Errorf("beside %d bytes, the edge takes %d and the summaries %d", stats.DiskBytes, edges, stats.ExcerptBytes-edges)
		}
	})
}

func TestOnlyTheDaysThatAJobReadsHaveExcerpts(t *testing.T) {
	withNights(t, 100, func(n *nights) {
		n.learn(dailyJob(tenth, oslo, 1))
		before := n.Stats().ExcerptBytes
		save(n, n.Store, numbered(7), evenly(clockChange+3*day, 1, 1, 0))
		flush(n, n.Store)
		if after := n.Stats().ExcerptBytes; after < before/4 || after > before/2 {
			n.Errorf("three days kept %d bytes, and the last of them %d", before, after)
		}
	})
}

func TestADamagedExcerptIsMadeAgainAndFailsNothing(t *testing.T) {
	withNights(t, 100, func(n *nights) {
		want, _ := n.read(lastNight, tenth)
		n.learn(dailyJob(tenth, oslo, 1))
		for name, find := range map[string]func(){
			"a scan": func() {
				_, err := drain(n.Scan(stream.Scan{Request: stream.Request{End: series.MaxTime}}, filterFor(tenth)))
				check(n, err)
			},
			"the scrub": func() { scrubAll(n, n.Store) },
			"a start": func() {
				for _, path := range n.excerptFiles() {
					check(n, n.disk.Remove(path))
				}
				check(n, n.Close())
				n.Store = openStore(n, n.options(n.disk))
			},
		} {
			damaged := n.excerptFiles()
			for _, path := range damaged {
				flipBit(n, n.disk.FS, path, 0)
			}
			find()
			synctest.Wait()
			if now := n.excerptFiles(); len(now) != len(damaged) || now[0] <= slices.Max(damaged) || n.Stats().DamagedFiles > 0 {
				n.Errorf("after %s, %q have become %q, with %+v", name, damaged, now, n.Stats())
			}
			check(n, compare(must(drain(n.Scan(stream.Scan{Request: lastNight}, filterFor(tenth)))), want))
		}
	})
}

func TestAnExcerptLeavesTheDiskWithItsFile(t *testing.T) {
	withNights(t, 100, func(n *nights) {
		n.learn(dailyJob(tenth, oslo, 2))
		defer n.Store.jobs.Release(must(n.Store.jobs.ClaimAll(n.Context())), false) // so that no job tidies up
		check(n, n.versions.Commit(nil, nil, func(c *version.Contents) { c.Segments = nil }))
		if left := n.excerptFiles(); len(left) != 1 {
			n.Errorf("one table has the excerpts %q", left)
		}
	})
}

func TestACopyOfAStoreMakesItsOwnExcerpts(t *testing.T) {
	withNights(t, 100, func(n *nights) {
		n.learn(dailyJob(tenth, oslo, 1))
		snapshot, fs := must(n.Snapshot()), vfs.NewMem()
		defer snapshot.Close()
		check(n, Restore(fs, testDir, testID, io.NewSectionReader(snapshot, 0, snapshot.Size)))
		if m := must(version.DecodeManifest("", must(version.Folder{FS: fs, Dir: testDir}.ReadManifest()))); len(m.Excerpts) > 0 {
			n.Error("the copy's manifest names excerpts that it lacks")
		}
		copied := openStore(n, n.options(fs))
		if synctest.Wait(); copied.Stats().ExcerptBytes != n.Stats().ExcerptBytes {
			n.Errorf("the copy has %+v, and its source %+v", copied.Stats(), n.Stats())
		}
	})
}

func TestExcerptsGiveWayToMergesAndWrites(t *testing.T) {
	withNights(t, 1000, func(n *nights) {
		check(n, n.Close())
		opts := n.options(n.disk)
		opts.Memory = 1 << 20 // so that its margins are small beside these files
		n.Store = openStore(n, opts)
		n.learn(dailyJob(tenth, oslo, 2))
		full, lastDay := n.Stats().ExcerptBytes, version.SizeOf(n.versions.Current().Segments[2:])

		n.disk.leaveFree(n.versions.Budget.DiskMargin() + n.versions.StoppingBytes() + lastDay - full/2)
		if leaveAlone(); len(n.versions.Current().Segments) != 3 {
			n.Errorf("three days are left in %d segments", len(n.versions.Current().Segments))
		}
		n.disk.leaveFree(100 * full)
		if leaveAlone(); n.ExcerptsDue() > 0 {
			n.Errorf("with room again, %d excerpts are missing", n.ExcerptsDue())
		}
		n.disk.leaveFree(n.versions.Budget.DiskMargin() - 1)
		n.Full()
		if synctest.Wait(); n.Full() {
			n.Errorf("the store is full, with %+v", n.Stats())
		}
	})
}

func TestAnIdleStoreExcerptsAForecastWhenItsDayComes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := &nights{T: t, disk: newSizedDisk()}
		n.Store = newStore(t, n.options(n.disk))
		for i := range 100 {
			save(t, n.Store, numbered(i), evenly(time.Now().UnixMilli()+3*day, hour, 24, 0))
		}
		flush(t, n.Store)
		n.learn(dailyJob(tenth, oslo, 1))
		before := len(n.excerptFiles())
		time.Sleep(3 * 24 * time.Hour)
		if after := len(n.excerptFiles()); n.ExcerptsDue() > 0 || after == before {
			t.Errorf("%d excerpts have become %d, and %d are due", before, after, n.ExcerptsDue())
		}
	})
}
