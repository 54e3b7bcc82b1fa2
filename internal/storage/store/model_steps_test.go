package store

import (
	"context"
	"errors"
	"io"
	"math"
	"reflect"
	"slices"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	zones "kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/daily"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
)

// This file has the steps from which a random history draws: writes, deletions, faults and scans.

func (h *history) time() int64 {
	if h.rand.IntN(60) == 0 {
		return pick(h, series.MinTime, -1, 0, epoch+50_000*day, series.MaxTime-20*day)
	}
	if h.isCrowded {
		return epoch + h.rand.Int64N(12)*minute
	}
	return epoch + h.rand.Int64N(h.days)*day + pick(h, 0, 600*minute, day-30*minute) + h.rand.Int64N(40)*minute
}

// write prepares a command on a replica that may lag, and appends it or an earlier one.
func (h *history) write(r *replica, replace bool) {
	var items []write
	now := h.time()
	for range pick(h, h.sizes...) {
		value := pick(h, 1, 1, 230.57, math.Pi, math.Copysign(0, -1), math.Float64frombits(series.StaleNaN))
		samples := evenly(pick(h, now, now, h.time()), minute, 1, 0)
		samples.Values[0] = value
		if h.rand.IntN(8) == 0 {
			start, step := h.time(), pick(h, int64(1), 1000, minute)
			samples = evenly(start, step, pick(h, 3, 3, 20, 20, 40, 100, 100, h.longest), pick(h, 1, 1, math.E))
		}
		items = append(items, itemsOf(pick(h, h.keys...), samples)...)
	}
	if len(h.log) > 0 && h.rand.IntN(4) == 0 { // a retry, or a twin
		items = append(items, pick(h, h.log[max(len(h.log)-8, 0):]...).items...)
		items = items[:min(len(items), 200)]
	}
	e := entry{items: items}
	if h.rand.IntN(2) == 0 {
		h.catchUp(r)
	}
	if h.rand.IntN(100) < h.unjudged {
		e.command = must(prepare(r.Store, items, replace))
	} else {
		reads := h.rand.IntN(20)
		reading := pick(h, toTheEnd(), toTheEnd(), nil, &Reading{GoesOn: func() bool { reads--; return reads > 0 }})
		if h.isCrowded && !h.isComparing && h.rand.IntN(2) == 0 {
			reading = &Reading{GoesOn: func() bool { h.interrupt(r); return true }}
		}
		if r.archive != nil && reading != nil {
			reading.Archive = r.archive.Batch()
			defer reading.Archive.Close()
			reading.Fetch = func() error { return reading.Archive.FetchAndWait(h.t.Context(), time.Second) }
		}
		if e.verdict = must(judge(r.Store, &h.pending, items, replace, reading)); reading != nil {
			check(h.t, reading.Failure)
		}
	}
	h.delayed = append(h.delayed, e)
	for len(h.delayed) > 0 && h.rand.IntN(4) > 0 {
		i := h.rand.IntN(len(h.delayed))
		next := h.delayed[i]
		h.delayed = slices.Delete(h.delayed, i, i+1)
		h.append(next)
	}
}

// interrupt changes a store between two reads of a comparison.
func (h *history) interrupt(r *replica) {
	h.isComparing = true
	for range h.rand.IntN(3) {
		h.catchUp(h.peer(r))
		switch n := h.rand.IntN(12); n {
		case 0:
			h.delete()
		case 1:
			check(h.t, r.Flush(context.Background()))
		default:
			h.write(r, n == 2)
		}
	}
	h.isComparing = false
}

func (h *history) selector() string {
	return pick(h, "*", "metric1", `{zone="2"}`, `{id=~"meter-000000[0-3]"}`, `{__name__=~"metric0|metric2",zone!="1"}`,
		`{id=~".*7",Area=""}`, `{zz=~".+"}`, "absent")
}

// dailyJobs returns up to three, whose days begin among the history's samples.
func (h *history) dailyJobs() (jobs []daily.Job) {
	for range h.rand.IntN(4) {
		job := dailyJob(h.selector(), pick(h, "", "Europe/Oslo", "Pacific/Honolulu"), pick(h, 1, daily.MaxDays, 500, 500))
		job.Start, job.End = pick(h, int64(0), 1-16*minute, 610*minute), pick(h, int64(0), 10*minute)
		jobs = append(jobs, job)
	}
	return jobs
}

// damageExcerpt flips a bit, which nobody may notice but for the scrub or a scan.
func (h *history) damageExcerpt(r *replica) {
	synctest.Wait()
	if all := r.versions.Current().Excerpts; len(all) > 0 {
		for _, f := range pick(h, all...).Files() {
			flipBit(h.t, r.mem, f.Disk.Path, h.rand.Float64())
		}
	}
}

func (h *history) span() (start, end int64) {
	start, end = pick(h, math.MinInt64, h.time()), pick(h, math.MaxInt64, h.time())
	return min(start, end), max(start, end)
}

func (h *history) delete() {
	text := h.selector()
	start, end := h.span()
	h.append(entry{command: deletion(h.replicas[0].Store, text, start, end)})
	h.model.remove(filterFor(text), start, end)
}

func (h *history) moveCutoff() {
	t := epoch + h.rand.Int64N(h.days+1)*day/2 - pick(h, 0, day, 20*minute)
	if h.rand.IntN(2) == 0 {
		h.append(entry{command: CutoffCommand(t)})
		h.cutoff = max(t, h.purged)
		return
	}
	h.append(entry{command: PurgeCommand(t)})
	h.purged = max(h.purged, min(t, h.cutoff))
	h.model.remove(everything, math.MinInt64, h.purged-1)
}

// sweep races with writes, and may be cut off.
func (h *history) sweep(r *replica) {
	h.catchUp(r)
	cutOff := errors.New("cut off")
	err := r.Sweeper.Run(context.Background(), func(_ context.Context, cmd []byte) error {
		if h.rand.IntN(2) == 0 {
			h.write(r, false)
		}
		h.append(entry{command: cmd})
		h.catchUp(r)
		if h.rand.IntN(10) == 0 {
			return cutOff
		}
		return nil
	})
	if !errors.Is(err, cutOff) {
		check(h.t, err)
	}
}

// inexactAtStart returns inexact for a store that starts from r's files.
func (h *history) inexactAtStart(r *replica) uint64 {
	if r.failed {
		return uint64(len(h.log))
	}
	return r.inexact
}

func (h *history) crash(r *replica) {
	durable := r.Durable()
	left := r.mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: pick(h, 0, 50, 100), RNG: h.rand})
	check(h.t, r.Close())
	r.mem, r.inexact, r.failed = left, h.inexactAtStart(r), false
	r.open(h.t)
	if r.Durable() < durable || r.Applied() != r.Durable() {
		h.t.Fatalf("index %d was durable, and the store opens at %d, or %d", durable, r.Durable(), r.Applied())
	}
}

func (h *history) peer(r *replica) *replica {
	if r == h.replicas[0] {
		return h.replicas[1]
	}
	return h.replicas[0]
}

func (h *history) restore(r *replica) {
	source := h.peer(r)
	snapshot := must(source.Snapshot())
	defer snapshot.Close()
	h.write(source, false)
	h.catchUp(source)
	check(h.t, r.Close())
	check(h.t, Restore(r.mem, testDir, testID, io.NewSectionReader(snapshot, 0, snapshot.Size)))
	r.inexact, r.failed = h.inexactAtStart(source), false
	r.open(h.t)
	if r.Applied() != snapshot.Index {
		h.t.Fatalf("a snapshot at %d opens at %d", snapshot.Index, r.Applied())
	}
}

// damage flips a bit, and mends the file from two peers in either order: one is as far behind as it may be, and one may be ahead.
func (h *history) damage(r *replica) {
	r.setFailures(0)
	h.catchUp(r)
	h.retry(r, func() error { return r.Flush(context.Background()) })
	synctest.Wait()
	files := slices.Collect(r.versions.Current().Files)
	if len(files) == 0 {
		return
	}
	damaged := pick(h, files...)
	flipBit(h.t, r.mem, damaged.Disk.Path, h.rand.Float64())
	scrubAll(h.t, r.Store)
	if n := r.Stats().DamagedFiles; n != 1 {
		h.t.Fatalf("the scrub found %d damaged files", n)
	}
	peer := h.peer(r)
	h.catchUp(peer)
	r.inexact = max(r.inexact, uint64(len(h.log)))
	for _, f := range r.versions.Current().Segments {
		for f.Handle == damaged.Handle && h.laggard.Applied() < max(f.Since, f.Deleted, f.Replaced) {
			must(apply(h.laggard, h.log[h.laggard.Applied()].command))
		}
	}
	peers := []repair.Peer{h.laggard, peer.Store}
	h.rand.Shuffle(len(peers), reflect.Swapper(peers))
	check(h.t, mend(r.Store, peers...))
}

// scan compares a random scan with the model. Files are sealed and merged under it.
func (h *history) scan(r *replica) {
	h.catchUp(r)
	req := stream.Request{Content: pick(h, 0, 0, stream.Digests, stream.Keys, stream.LabelNames, stream.LabelValues)}
	req.Start, req.End = h.span()
	req.Label, req.Thin = pick(h, "id", "zone", "none"), pick(h, 0, 0, 2, piece.SampleThin)
	if h.rand.IntN(3) == 0 && req.Content <= stream.Keys {
		req.After = series.Cursor{Key: pick(h, h.keys...), Time: pick(h, series.EndOfSeries, h.time())}
		req.Through = pick(h, nil, pick(h, h.keys...))
	}
	filter := filterFor(h.selector())
	if len(r.jobs) > 0 && h.rand.IntN(2) == 0 {
		job, from := pick(h, r.jobs...), epoch+h.rand.Int64N(h.days)*day
		borders := job.AppendBorders(nil, must(zones.Load(job.Zone, "")), from-day, from+2*day)
		a, b := pick(h, borders...), pick(h, borders...)
		filter, req.Start, req.End = must(selector.Compile(job.Selectors)), min(a, b), max(a, b)-1
	}
	if max(req.Start, series.MinTime) < h.cutoff && req.Content <= stream.Digests {
		if _, err := r.Scan(stream.Scan{Request: req}, filter); err == nil {
			h.t.Fatal("a scan may start before the cutoff")
		}
		req.Start = h.cutoff
	}
	withArchive := stream.Scan{Request: req}
	if r.archive != nil {
		withArchive.Archive = r.archive.Batch()
		defer withArchive.Archive.Close()
	}
	scan := must(r.Scan(withArchive, filter))
	got := must(drain(&interrupted{scan, func() {
		if h.rand.IntN(200) == 0 {
			h.retry(r, func() error { return r.Flush(context.Background()) })
		}
	}}, nil))
	req.Start = max(req.Start, h.cutoff)
	if err := compare(got, h.model.records(req, filter)); err != nil {
		h.t.Fatalf("at index %d, %+v: %v", len(h.log), req, err)
	}
	// These lists are asked for after every scan, so they come from inventories.
	for _, content := range []stream.Content{stream.LabelNames, stream.LabelValues} {
		list := stream.Request{Start: req.Start, End: req.End, Content: content, Label: "id"}
		if err := compare(must(drain(r.Scan(stream.Scan{Request: list}, everything))), h.model.records(list, everything)); err != nil {
			h.t.Fatalf("at index %d, %+v: %v", len(h.log), list, err)
		}
	}
	rulesNothingOut(h.t, r.Store, h.model)
	if r.LastEdit() != h.lastEdit {
		h.t.Fatalf("the last edit is %d, not %d", r.LastEdit(), h.lastEdit)
	}
}

type interrupted struct {
	stream.Source
	interrupt func()
}

func (s *interrupted) Next() (stream.Record, error) {
	s.interrupt()
	return s.Source.Next()
}

func (s *interrupted) Fill(dst []byte) stream.Batch {
	s.interrupt()
	return stream.Fill(s.Source, dst)
}
