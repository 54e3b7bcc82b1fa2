package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A Crowd is many slow clients that all read the main export, and other work beside them.
type Crowd struct {
	Clients int
	Format  string
	// Rate is each client's limit, in bytes a second.
	Rate float64
	// Duration is how long the clients' rates are measured, with small requests beside them.
	Duration time.Duration
	// Probes is the number of small queries, and of small writes, in that time.
	Probes int
	// Export adds a full-speed export, alone and then beside the crowd.
	Export bool
}

const (
	// arrivalTime is how long the crowd gets to be served or refused, before its rates are measured.
	arrivalTime   = 3 * time.Second
	arrivalProbes = 30
	probePatience = 10 * time.Second
)

// Run measures once.
func (c Crowd) Run(ctx context.Context, r *Rig) (Figures, error) {
	var f Figures
	if _, err := r.timeQueries(ctx, pace{count: 1}); err != nil { // makes the links between the nodes
		return nil, err
	}
	writes := newSmallWrites()
	if err := c.probe(ctx, r, &f, "idle", writes); err != nil {
		return nil, err
	}
	alone, err := c.fullSpeed(ctx, r)
	if err != nil {
		return nil, err
	}

	meter := r.startMeter(ctx)
	readers, leave := c.gather(ctx, r)
	arrival := Crowd{Duration: arrivalTime, Probes: arrivalProbes}
	arriving := time.Now()
	if err := arrival.probe(ctx, r, &f, "arrival", writes); err != nil {
		leave()
		meter.stop()
		return nil, err
	}
	timing.Sleep(ctx, arrivalTime-time.Since(arriving))
	rates := startRates(readers)
	cpuBefore, began := usage{cpu: r.cpuSeconds()}, time.Now()
	err = c.probe(ctx, r, &f, "crowd", writes)
	f.add("crowd_cores", (usage{cpu: r.cpuSeconds()}.totalCPU()-cpuBefore.totalCPU())/time.Since(began).Seconds())
	f.addRates("client", rates())
	if err == nil && c.Export {
		var beside time.Duration
		rates = startRates(readers)
		beside, err = c.fullSpeed(ctx, r)
		f.addRates("client_beside_export", rates())
		f.add("export_alone_seconds", alone.Seconds())
		f.add("export_beside_seconds", beside.Seconds())
		f.add("export_cost_percent", 100*(beside.Seconds()/alone.Seconds()-1))
	}
	leave()
	f.addMemory(meter.stop())
	if err != nil {
		return nil, err
	}
	err = errors.Join(r.checkReaders(&f, readers), writes.readBack(ctx, r))
	return f, err
}

// probe times small queries and small writes, side by side. One that is still
// waiting, or being refused, well after the time is up counts as unanswered.
func (c Crowd) probe(ctx context.Context, r *Rig, f *Figures, name string, writes *smallWrites) error {
	p := pace{count: c.Probes, pause: c.Duration / time.Duration(c.Probes), limit: 2 * c.Duration}
	timed, cancel := context.WithTimeout(ctx, p.limit+probePatience)
	defer cancel()
	var queryFigures, writeFigures Figures
	record := func(f *Figures, kind string, times []time.Duration, err error) error {
		unanswered := 0.0
		if err != nil && errors.Is(timed.Err(), context.DeadlineExceeded) && !errors.Is(err, errWrongAnswer) {
			unanswered, err = 1, nil
		}
		f.add(name+kind+"_answered", float64(len(times)))
		f.add(name+kind+"_unanswered", unanswered)
		f.addSpread(name+kind, times)
		return err
	}
	var group errgroup.Group
	group.Go(func() error {
		times, err := r.timeQueries(timed, p)
		return record(&queryFigures, "_query", times, err)
	})
	group.Go(func() error {
		times, err := writes.time(timed, r, p)
		return record(&writeFigures, "_write", times, err)
	})
	err := group.Wait()
	*f = slices.Concat(*f, queryFigures, writeFigures)
	return err
}

func (c Crowd) fullSpeed(ctx context.Context, r *Rig) (time.Duration, error) {
	if !c.Export {
		return 0, nil
	}
	run, err := Export{Format: "none"}.execute(ctx, r)
	if err != nil {
		return 0, err
	}
	return run.wall, r.checkExport(ctx, run.trailer)
}

// gather starts the clients. Their results can be read once leave has returned.
func (c Crowd) gather(ctx context.Context, r *Rig) (readers []*slowReader, leave func()) {
	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	for range c.Clients {
		reader := &slowReader{ctx: ctx, rate: c.Rate}
		readers = append(readers, reader)
		wg.Go(func() { reader.tally, reader.err = reader.fetch(r, c.Format) })
	}
	return readers, func() { cancel(); wg.Wait() }
}

// A slowReader is one client of a crowd.
type slowReader struct {
	ctx  context.Context
	rate float64
	body io.Reader
	due  time.Time // when the bytes read so far have been paid for
	left bool      // the last read failed because the crowd was leaving

	bytes     atomic.Int64
	firstByte time.Duration
	refused   atomic.Bool
	tally     series.Tally
	err       error
}

// fetch reads until the crowd leaves. It makes one request, so that no refusal is hidden by a retry.
func (s *slowReader) fetch(r *Rig, format string) (series.Tally, error) {
	began := time.Now()
	response, err := r.once(s.ctx, exportRequest(r.query(r.Match...), format))
	if err != nil {
		return series.Tally{}, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusTooManyRequests {
		s.refused.Store(true)
		return series.Tally{}, nil
	}
	if response.StatusCode != http.StatusOK {
		reason, _ := io.ReadAll(io.LimitReader(response.Body, 1<<10))
		return series.Tally{}, fmt.Errorf("%s: %s", response.Status, reason)
	}
	s.body, s.due, s.firstByte = response.Body, time.Now(), time.Since(began)
	tally, err := tallyResponse(s, format)
	switch {
	case errors.Is(err, io.EOF):
		return tally, errors.New("a slow client reached the end of the export; give more series")
	case s.left:
		return tally, nil
	default:
		return tally, err
	}
}

// Read keeps to the rate. A reader that was kept waiting may make up for a tenth of a second, no more.
func (s *slowReader) Read(p []byte) (int, error) {
	const slack, step = 100 * time.Millisecond, 64 << 10
	if earliest := time.Now().Add(-slack); s.due.Before(earliest) {
		s.due = earliest
	}
	timing.Sleep(s.ctx, time.Until(s.due))
	n, err := s.body.Read(p[:min(len(p), step)])
	s.left = err != nil && s.ctx.Err() != nil
	s.bytes.Add(int64(n))
	s.due = s.due.Add(time.Duration(float64(n) / s.rate * float64(time.Second)))
	return n, err
}

// startRates returns a function that gives each served client's MB/s since now.
func startRates(readers []*slowReader) func() []float64 {
	began, before := time.Now(), make([]int64, len(readers))
	for i, reader := range readers {
		before[i] = reader.bytes.Load()
	}
	return func() (rates []float64) {
		for i, reader := range readers {
			if !reader.refused.Load() {
				rates = append(rates, float64(reader.bytes.Load()-before[i])/1e6/time.Since(began).Seconds())
			}
		}
		return rates
	}
}

func (f *Figures) addRates(name string, rates []float64) {
	if len(rates) > 0 {
		f.add(name+"_min_mb_per_second", slices.Min(rates))
		f.add(name+"_median_mb_per_second", quantile(rates, 0.5))
	}
}

// checkReaders requires that each client was refused outright, or got a correct start of the export.
func (r *Rig) checkReaders(f *Figures, readers []*slowReader) error {
	var longest, refused int64
	var lastStart time.Duration
	var failures []error
	for _, reader := range readers {
		if reader.err != nil {
			failures = append(failures, reader.err)
		}
		if reader.refused.Load() {
			refused++
		}
		longest, lastStart = max(longest, reader.tally.Totals().Series), max(lastStart, reader.firstByte)
	}
	if len(failures) > 0 {
		return fmt.Errorf("%d slow clients were neither served nor refused (%d were refused); the first: %w", len(failures), refused, failures[0])
	}
	f.add("client_last_start_ms", milliseconds(lastStart))
	f.add("clients_served", float64(int64(len(readers))-refused))
	f.add("clients_refused", float64(refused))

	filter, err := compile(r.Match)
	if err != nil {
		return err
	}
	prefixes := r.data.prefixes(filter, longest)
	for _, reader := range readers {
		got := reader.tally.Totals()
		if err := check("a slow client's start of the export", got, prefixes.of(got.Series, reader.tally.Count)); err != nil {
			return err
		}
	}
	return nil
}
