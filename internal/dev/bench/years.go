package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"path/filepath"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/transfer/export"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// Years times questions about all stored days, one at a time, on Sluice and on VictoriaMetrics if that is on PATH.
type Years struct {
	Cases []string
	// Rate, unless it is zero, is the samples a second that are written meanwhile.
	Rate float64
	// Cold asks each question once, after a restart and from an empty page cache.
	Cold bool

	systems []*system
	// written has, for each system, the minutes that it has been sent live.
	written map[*system]int64
}

// Run times each case on each system. The first run starts and loads the peer.
func (y *Years) Run(ctx context.Context, r *Rig) (f Figures, _ error) {
	if err := y.prepare(ctx, r); err != nil {
		return nil, err
	}
	var logRatios, cases float64
	for _, name := range y.Cases {
		c := newYearCase(name, r.data.during(int64(1-r.Data.Days)*dayMinutes, dayMinutes), r.random)
		if y.Cold && c.isRepeated {
			continue
		}
		var ours time.Duration
		for _, s := range y.systems {
			wall, cpu, err := y.timeBesideWrites(ctx, r, s, c)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", name, err)
			}
			f.add(name+"_"+s.name+"_ms", milliseconds(wall))
			f.add(name+"_"+s.name+"_cpu_seconds", cpu)
			if !s.isPeer {
				ours = wall
				continue
			}
			f.add(name+"_speed_ratio", float64(wall)/float64(ours))
			logRatios, cases = logRatios+math.Log(float64(wall)/float64(ours)), cases+1
		}
	}
	if cases > 0 {
		f.add("geometric_mean_speed_ratio", math.Exp(logRatios/cases))
	}
	return f, nil
}

func (y *Years) prepare(ctx context.Context, r *Rig) (err error) {
	if y.systems != nil {
		return nil
	}
	if r.data.source != storedSource || r.Data.Days < 2 || r.Data.Minutes != dayMinutes || r.Data.HugeDevice > 0 {
		return errors.New("give --stored-series and --stored-days, and no --minutes or --huge-device")
	}
	y.written = make(map[*system]int64)
	if y.systems, err = r.systems(ctx, victoriaMetrics()); err != nil {
		return err
	}
	return r.awaitDailySegments(ctx)
}

// awaitDailySegments waits for the last merges of the stored days, as the peer is given its own.
func (r *Rig) awaitDailySegments(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, mergePatience)
	defer cancel()
	const ofLiveWrites = 32
	for _, node := range r.state.WithRole(topology.Storage) {
		for {
			segments, err := filepath.Glob(filepath.Join(node.DataDir, "*", "*.samples"))
			if err == nil && len(segments) <= r.Data.Days+ofLiveWrites {
				break
			}
			if err != nil || !timing.Sleep(ctx, time.Second) {
				return fmt.Errorf("waiting for the merges of %s: %w", node.Name, errors.Join(err, ctx.Err()))
			}
		}
	}
	return nil
}

func (y *Years) timeBesideWrites(ctx context.Context, r *Rig, s *system, c yearCase) (wall time.Duration, cpu float64, _ error) {
	if y.Cold {
		if err := s.restartCold(ctx); err != nil {
			return 0, 0, err
		}
		s.transport.CloseIdleConnections()
	}
	if y.Rate == 0 {
		return y.time(ctx, s, c)
	}
	senders, err := newSenders(Traffic{Senders: loadWriters}, r.data, s.writes, r.Log)
	if err != nil {
		return 0, 0, err
	}
	defer senders.close()
	stop := senders.keepSending(ctx, max(y.written[s], dayMinutes+1), y.Rate) // the last step lies at midnight
	wall, cpu, err = y.time(ctx, s, c)
	_, writeErr := stop()
	_, y.written[s] = senders.progress()
	return wall, cpu, errors.Join(err, writeErr)
}

// time measures one case on one system, and then checks its answers.
func (y *Years) time(ctx context.Context, s *system, c yearCase) (wall time.Duration, cpu float64, err error) {
	if c.step == 0 {
		return y.timeExport(ctx, s, c)
	}
	var body bytes.Buffer
	examiner := newExaminer(s)
	wall, cpu, err = y.median(s, func() (time.Duration, error) {
		q := c.question
		if q.isUncached = s.isPeer && !c.isRepeated; !s.isPeer && !c.isRepeated {
			q.nonce = rand.Uint64()
		}
		return examiner.ask(ctx, q, &body)
	})
	if err == nil {
		_, err = examiner.check(ctx, c.data)
	}
	return wall, cpu, err
}

// timeExport has this process decode every sample. Sluice's are checked by the trailer, and a peer's are counted.
func (y *Years) timeExport(ctx context.Context, s *system, c yearCase) (wall time.Duration, cpu float64, _ error) {
	query := fetch.Query{Match: []string{c.text}, Start: c.data.start, End: c.data.end}
	want, err := c.data.totals(ctx, query.Match)
	if err != nil {
		return 0, 0, err
	}
	client, err := fetch.New(s.reads)
	if err != nil {
		return 0, 0, err
	}
	defer client.Close()
	return y.median(s, func() (time.Duration, error) {
		began := time.Now()
		if !s.isPeer {
			trailer, err := export.Run(ctx, export.Job{Client: client, Query: query, Format: "none"})
			return time.Since(began), errors.Join(err, checkTrailer(trailer, want))
		}
		got, err := exportNative(ctx, client, query)
		if err == nil && got != want.Samples {
			err = fmt.Errorf("%s returned %d samples of %d", s.name, got, want.Samples)
		}
		return time.Since(began), err
	})
}

// median returns the median time of ask, and the mean CPU seconds of the system's servers.
// Unless the system is cold, it first warms it, and asks three times, or for as long as half a second.
func (y *Years) median(s *system, ask func() (time.Duration, error)) (wall time.Duration, cpu float64, _ error) {
	if !y.Cold {
		if _, err := ask(); err != nil {
			return 0, 0, err
		}
	}
	var times []time.Duration
	before := s.cpuSeconds()
	for began := time.Now(); len(times) == 0 || !y.Cold && (len(times) < 3 || time.Since(began) < time.Second/2); {
		took, err := ask()
		if err != nil {
			return 0, 0, err
		}
		times = append(times, took)
	}
	return quantile(times, 0.5), (s.cpuSeconds() - before) / float64(len(times)), nil
}
