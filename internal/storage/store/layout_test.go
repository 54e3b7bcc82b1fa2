package store

import (
	"flag"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/budget"
	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

var (
	yearDays      = flag.Int("days", 60, "days that TestAYearOfWrites writes")
	yearRetention = flag.Int("retention", 30, "days that TestAYearOfWrites keeps")
)

// meters are series with a sample a minute, of which a store has taken some days.
type meters struct {
	*testing.T
	store   *Store
	disk    *sizedDisk
	count   int
	first   int64         // midnight
	samples map[int64]int // by day
}

func newMeters(t *testing.T, count int, first int64, opts Options) *meters {
	m := &meters{T: t, disk: newSizedDisk(), count: count, first: first, samples: make(map[int64]int)}
	opts.FS = m.disk
	m.store = newStore(t, opts)
	return m
}

func (m *meters) reopen(opts Options) {
	check(m, m.store.Close())
	opts.FS = m.disk
	m.store = openStore(m, opts)
}

// run returns some minutes of a series, within one day.
func (m *meters) run(i, from, minutes int) write {
	w := write{key: fleetKey(i)}
	for n := range minutes {
		at, v := fleetSample(i, from+n)
		w.samples.Append(at-firstDay+m.first, v)
	}
	m.samples[int64(from/dayMinutes)] += minutes
	return w
}

func (m *meters) save(items ...write) {
	if result := must(put(m.store, items...)); len(result.Refusals) > 0 {
		m.Fatalf("the write ended with %+v", result)
	}
}

// restore sends all days of one series, and then the next.
func (m *meters) restore(days int) {
	for i := range m.count {
		for n := range days {
			m.save(m.run(i, n*dayMinutes, dayMinutes))
		}
	}
}

// leaveAlone waits until the store has nothing more to do.
func leaveAlone() {
	time.Sleep(20 * compact.TickInterval)
	synctest.Wait()
}

// readDay checks the count of a day's selected samples.
func (m *meters) readDay(n int64, match string, want int) {
	m.Helper()
	req := stream.Request{Start: m.first + n*day, End: m.first + (n+1)*day - 1}
	for _, record := range must(drain(m.store.Scan(stream.Scan{Request: req}, filterFor(match)))) {
		want -= record.Summary().Count
	}
	if want != 0 {
		m.Errorf("day %d lacks %d samples", n, want)
	}
}

// requireDailySegments checks that a segment holds each of the days from first on, and nearly nothing else is left.
func (m *meters) requireDailySegments(first, days int64) {
	m.Helper()
	largest := make(map[int64]int64)
	for _, f := range m.store.versions.Current().Segments {
		if n := (f.Times.Start - m.first) / day; n == (f.Times.End-m.first)/day {
			largest[n] = max(largest[n], f.Samples)
		}
	}
	for n := first; n < days; n++ {
		if m.readDay(n, "*", m.samples[n]); largest[n] < int64(m.samples[n])*98/100 {
			m.Fatalf("the largest segment of day %d alone has %d of its %d samples", n, largest[n], m.samples[n])
		}
	}
}

// The year itself takes some minutes: -days 400 -retention 365.
func TestAYearOfWrites(t *testing.T) {
	long.Only(t)
	large(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const writeMinutes = 4
		m := newMeters(t, 60, chunk.WindowStart(time.Now().UnixMilli()), Options{})
		random, late := rand.New(rand.NewPCG(1, 2)), int64(0)
		var worstPeak float64
		for n := range *yearDays {
			oldest := max(n-*yearRetention, 0)
			anOldDay := func() int64 { return int64(oldest + random.IntN(n-oldest)) }
			must(apply(m.store, CutoffCommand(m.first+int64(oldest)*day)))
			must(apply(m.store, PurgeCommand(m.first+int64(oldest)*day)))
			if n > 0 {
				at, _ := fleetSample(5, int(anOldDay())*dayMinutes)
				must(apply(m.store, must(prepare(m.store, []write{{fleetKey(5), evenly(at-firstDay+m.first, 1, 1, 7)}}, true))))
			}
			m.disk.resetPeak()
			for from := 0; from < dayMinutes; from += writeMinutes {
				var items []write
				for i := range m.count {
					items = append(items, m.run(i, n*dayMinutes+from, writeMinutes))
				}
				if n > 0 && from%8 == 0 {
					old := anOldDay()
					late++
					items = append(items, write{fleetKey(random.IntN(m.count)), evenly(m.first+old*day+late*minute%day+59_200+late/dayMinutes, 1, 1, 1)})
					m.samples[old]++
				}
				m.save(items...)
				time.Sleep(writeMinutes * time.Minute)
			}
			synctest.Wait()
			if now := m.disk.tally(); n >= 25 {
				worstPeak = max(worstPeak, float64(now.peakSamples)/float64(now.samples))
			}
		}
		now, kept := m.disk.tally(), min(*yearDays, *yearRetention+1)
		daysWorth := float64(now.writtenSamples) / float64(*yearDays) / (float64(now.samples) / float64(kept))
		t.Logf("the segments took %.1f days' worth a day, and peaked at %.2f of what they held; the manifest took %d KiB a day",
			daysWorth, worstPeak, (now.written-now.writtenSamples)/int64(*yearDays)>>10)
		if daysWorth > 6 || worstPeak > 1.1 {
			t.Fail()
		}
		m.requireDailySegments(int64(*yearDays-kept), int64(*yearDays-1))
	})
}

// A digest of fragments that follow one another needs no chunk.
func TestTheSegmentsOfTheCurrentDayDoNotOverlap(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := newMeters(t, 3, chunk.WindowStart(time.Now().UnixMilli()), Options{})
		random := rand.New(rand.NewPCG(1, 2))
		for from := 0; from < dayMinutes-60; {
			minutes := 1 + random.IntN(60)
			m.save(m.run(0, from, minutes), m.run(1, from, minutes), m.run(2, from, minutes))
			flush(t, m.store)
			from += minutes
			segments := m.store.versions.Current().Segments
			if len(segments) > compact.DayParts {
				t.Fatalf("after minute %d, the day has %d segments", from, len(segments))
			}
			for i, f := range segments[1:] {
				if before := segments[i].Times; before.End >= f.Times.Start {
					t.Fatalf("after minute %d, a segment of %v follows one of %v", from, f.Times, before)
				}
			}
		}
	})
}

func TestARestoreEndsInASegmentForEachDay(t *testing.T) {
	large(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const days = 400
		m := newMeters(t, 16, version.PeriodOf(piece.Range{Start: epoch, End: epoch}).Within(1).Start()-160*day, Options{Memory: 2 << 20})
		m.restore(days)
		leaveAlone()
		m.requireDailySegments(0, days)
		now := m.disk.tally()
		t.Logf("it wrote %.1f times what it holds, and peaked at %.2f",
			float64(now.written)/float64(now.samples), float64(now.peakSamples)/float64(now.samples))
		if now.written > 8*now.samples || now.peakSamples > now.samples*11/10 {
			t.Fail()
		}

		must(apply(m.store, CutoffCommand(m.first+day)))
		must(apply(m.store, PurgeCommand(m.first+day)))
		must(apply(m.store, deletion(m.store, `{phase="1"}`, m.first+200*day, m.first+201*day-1)))
		leaveAlone()
		if after := m.disk.tally(); after.writtenSamples-now.writtenSamples > now.samples/days || after.samples >= now.samples {
			t.Errorf("an expiry and the edit of a day changed %+v to %+v", now, after)
		}
	})
}

// oneGiant returns a store as the last release left a restore: with one segment for all days.
func oneGiant(t *testing.T, count, days int) *meters {
	m := newMeters(t, count, epoch, Options{Version3: never})
	m.restore(days)
	leaveAlone()
	if v := m.store.versions.Current(); len(v.Segments) != 1 || v.Version != 2 {
		t.Fatalf("there are %d segments, of version %d", len(v.Segments), v.Version)
	}
	return m
}

func TestTenThousandSmallDaysShareSegments(t *testing.T) {
	long.Only(t)
	large(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const days, sealedAlone = 10_000, compact.MaxSegments + 60
		s, m := newStore(t, Options{FS: vfs.NewMem(), Memory: 18 << 20}), model{}
		for n := range int64(days) {
			if saveMinute(t, s, m, 0, 3, n*day); n < sealedAlone {
				flush(t, s)
			}
		}
		leaveAlone()
		if n := len(s.versions.Current().Segments); n > compact.MaxSegments || n < compact.MaxSegments/2 {
			t.Errorf("there are %d segments", n)
		}
		holds(t, s, m)
		req, one := stream.Request{End: series.MaxTime}, filterFor(`{id="meter-0000001"}`)
		check(t, compare(must(drain(s.Scan(stream.Scan{Request: req}, one))), m.records(req, one)))
	})
}

func TestAScanOfManyDaysFitsItsMemory(t *testing.T) {
	long.Only(t)
	large(t)
	s := newStore(t, Options{FS: vfs.NewMem()})
	const days, count = compact.MaxSegments, 200
	for n := range int64(days) {
		saveMinute(t, s, model{}, 0, count, n*day)
		flush(t, s)
	}
	samples, peak := measureScan(s)
	if segments := len(s.versions.Current().Segments); segments != days || samples != days*count || peak > budget.ScanBytes {
		t.Errorf("a scan of %d samples in %d segments held %d KiB", samples, segments, peak>>10)
	}
}

func TestALastMergeRestsWhileAScanIsOpen(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t, Options{})
		// rest returns for how long a job stops after a turn of work.
		rest := func(kind compact.Kind, meanwhile func()) time.Duration {
			job := s.jobs.NewThrottle(kind)
			time.Sleep(compact.Turn)
			meanwhile()
			began := time.Now()
			check(t, job.Pause())
			return time.Since(began)
		}
		alone := rest(compact.LastMerge, func() {})
		besideWrites := rest(compact.LastMerge, func() { save(t, s, numbered(0), evenly(epoch, 1, 1, 1)) })
		defer must(s.Scan(stream.Scan{Request: stream.Request{End: series.MaxTime}}, everything)).Close()
		besideScan, ofUpkeep := rest(compact.LastMerge, func() {}), rest(compact.Merge, func() {})
		if alone != 0 || besideWrites < compact.Turn || besideScan < 5*compact.Turn || ofUpkeep != 0 {
			t.Errorf("the rests are %v, %v, %v and %v", alone, besideWrites, besideScan, ofUpkeep)
		}
	})
}

func TestASeriesWithLongLabelsLeavesTheDaysApart(t *testing.T) {
	t.Parallel()
	s, m := newStore(t, Options{}), model{}
	long := must(series.KeyFromMap(map[string]string{"text": strings.Repeat("x", 30_000)}))
	for n := range int64(40) {
		saveMinute(t, s, m, 0, 20, epoch+n*day)
		save(t, s, long, evenly(epoch+n*day, 1, 1, 1))
		m.set(long, epoch+n*day, 1)
		flush(t, s)
	}
	if n := len(s.versions.Current().Segments); n != 40 {
		t.Errorf("40 days lie in %d segments", n)
	}
	holds(t, s, m)
}

func TestAStoreKeepsTheLastReleasesFormatUntilItsPeersKnowTheNew(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		m := oneGiant(t, 20, 10)
		agreed := time.Now().Add(time.Hour)
		m.reopen(Options{Version3: func() bool { return time.Now().After(agreed) }})
		leaveAlone()
		if data := must(m.store.versions.ReadManifest()); !strings.HasPrefix(string(data), version.ManifestMagic+"\x02\x00\x00\x00{") {
			t.Fatalf("the manifest begins with %.20q", data)
		}
		leaveAlone()
		// A replica that starts does not know at once what was agreed.
		m.reopen(Options{Version3: never})
		v := m.store.versions.Current()
		if v.Version != 3 || len(v.Segments) != 10 {
			t.Errorf("there are %d segments, of version %d", len(v.Segments), v.Version)
		}
	})
}

func TestPeriods(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		start := series.MinTime + random.Int64N(series.MaxTime-series.MinTime)
		times := version.AllTimes
		times.Start, times.End = start, min(start+int64(math.Exp2(random.Float64()*50)), series.MaxTime)
		p, cuts := version.PeriodOf(times), compact.CutsOf(times)
		if p.Level > version.TopLevel || p.Start() > times.Start || (version.Period{Level: p.Level, Index: p.Index + 1}).Start() <= times.End {
			t.Fatalf("%+v lies in %+v", times, p)
		}
		for i, end := range append(cuts, times.End+1) {
			if times.End = end - 1; p.Level > 0 && version.PeriodOf(times).Level >= p.Level || i == compact.MaxParts {
				t.Fatalf("part %d of %+v is %+v", i, p, times)
			}
			times.Start = end
		}
	}
}

// The last seal of a restore may leave a period with a few days of one series. Beside all of it, that is as little as late samples.
func TestASmallEndOfARestoreJoinsItsDays(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const days, count, sealed = 48, 16, 13
		m := newMeters(t, count-1, version.PeriodOf(piece.Range{Start: epoch, End: epoch}).Within(1).Start()-160*day, Options{})
		m.restore(days)
		for n := range days {
			if n == sealed {
				leaveAlone()
				m.requireDailySegments(0, days)
			}
			m.save(m.run(count-1, n*dayMinutes, dayMinutes))
		}
		leaveAlone()
		m.requireDailySegments(0, days)
	})
}
