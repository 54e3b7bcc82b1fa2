package store

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/model/batch"
	zones "kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/daily"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
)

var seeds = flag.Int("seeds", 40, "how many random histories each model test runs")

// TestModel applies one random log to two replicas that differ in memory and lag, and that crash, are
// restored and are damaged at different moments. Both must agree with a map, and on every series' number.
func TestModel(t *testing.T) { runHistories(t, false) }

// TestModelOnFailingDisks does the same while writes, syncs and renames fail at random.
func TestModelOnFailingDisks(t *testing.T) { runHistories(t, true) }

// TestModelOfVerdicts has few series and times, and many edits, so that most verdicts meet another entry.
func TestModelOfVerdicts(t *testing.T) {
	forEachSeed(t, 2**seeds, func(t *testing.T, seed uint64) {
		h := newHistory(t, seed, false)
		h.keys, h.days, h.longest, h.sizes = h.keys[:min(len(h.keys), pick(h, 2, 6))], 1, 70, []int{1, 2, 6}
		h.isCrowded = true
		for range 200 {
			r := pick(h, h.replicas[:]...)
			switch n := h.rand.IntN(100); {
			case n < 76:
				h.write(r, n < 6)
			case n < 82:
				h.delete()
			case n < 85:
				h.moveCutoff()
			case n < 88:
				h.sweep(r)
			case n < 92:
				check(t, r.Flush(t.Context()))
			case n < 95:
				h.changeLeader()
			default:
				h.scan(r)
			}
		}
		h.finish()
	})
}

func runHistories(t *testing.T, failing bool) {
	forEachSeed(t, *seeds, func(t *testing.T, seed uint64) { newHistory(t, seed, failing).run() })
}

// forEachSeed runs so many histories side by side, until one fails.
func forEachSeed(parent *testing.T, count int, run func(*testing.T, uint64)) {
	for seed := range uint64(count) {
		parent.Run(fmt.Sprint(seed), func(t *testing.T) {
			if t.Parallel(); parent.Failed() {
				t.Skip("another history has failed")
			}
			synctest.Test(t, func(t *testing.T) { run(t, seed) })
		})
	}
}

type history struct {
	t       *testing.T
	rand    *rand.Rand
	failing bool
	keys    []series.Key
	days    int64
	longest int   // the most samples in a write
	sizes   []int // of writes, in series
	// isCrowded keeps to a few minutes, and lets the log go on while isComparing.
	isCrowded, isComparing bool
	replicas               [2]*replica
	laggard                *Store // applies only as much as a mend needs

	log     []entry // the entry with index i+1
	delayed []entry // prepared, and not yet in the log
	pending verdict.Pending
	// unjudged is the percentage of writes that are logged without a verdict, as in version 4.
	unjudged int

	archive *modelArchive // nil in most histories

	model          model
	cutoff, purged int64
	lastEdit       uint64
}

type entry struct {
	command []byte
	verdict *verdict.Verdict
	items   []write
	result  Result
}

// A replica is a store on a disk that can crash and fail.
type replica struct {
	*Store
	mem    *vfs.MemFS
	memory int64
	// jobs are those that get excerpts.
	jobs    []daily.Job
	archive *remote.Client
	// inexact is the index up to which a replay may meet other conflicts, because
	// a mend or a purge on a full disk has run ahead of the durable index.
	inexact uint64
	// failed says that the disk has been set to fail since the last start, so the next replay is inexact throughout.
	failed bool

	mu       sync.Mutex
	rand     *rand.Rand
	failures float64
}

func (r *replica) inject(op errorfs.Op) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpFileClose || r.rand.Float64() >= r.failures {
		return nil
	}
	return []error{syscall.ENOSPC, syscall.EIO}[r.rand.IntN(2)]
}

func (r *replica) setFailures(share float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failures = share
}

func (r *replica) open(t *testing.T) {
	r.setFailures(0)
	opts := Options{FS: errorfs.Wrap(r.mem, errorfs.InjectorFunc(r.inject)), Memory: r.memory, Archive: r.archive}
	opts.Ledger = flow.NewStorageLedger(8 * r.memory)
	opts.DailyJobs = func() []daily.Job { return r.jobs }
	r.Store = openStore(t, opts)
}

func newHistory(t *testing.T, seed uint64, failing bool) *history {
	h := &history{
		t: t, rand: rand.New(rand.NewPCG(seed, 1)), failing: failing,
		sizes: []int{1, 5, 90}, model: model{}, cutoff: series.MinTime, purged: series.MinTime,
	}
	h.days, h.longest = pick(h, int64(1), 3, 80), pick(h, 70, 70, 2000)
	h.unjudged = pick(h, 0, 0, 0, 10, 100)
	h.pending.Lead(0, math.MaxInt)
	for i := range pick(h, 2, 12, 400) {
		key := numbered(i)
		switch h.rand.IntN(12) {
		case 0: // a key that another one starts with
			key = series.AppendField(series.AppendField(numbered(max(i-1, 0)), "zz"), strings.Repeat("long", i*5))
			key[len(key)-1] = '!'
			key = append(key, 0)
		case 1:
			key = append(series.AppendField(series.AppendField(nil, "Area"), "\x00\x01"), key...)
		}
		h.keys = append(h.keys, key)
	}
	for i := range h.replicas {
		r := &replica{mem: vfs.NewCrashableMem(), rand: rand.New(rand.NewPCG(seed, uint64(2+i)))}
		r.memory = pick(h, int64(8<<10), 100<<10, 10<<20)
		r.jobs = h.dailyJobs()
		check(t, Format(r.mem, testDir, testID))
		r.open(t)
		h.replicas[i] = r
	}
	h.laggard = newStore(t, Options{})
	return h
}

func pick[T any](h *history, options ...T) T { return options[h.rand.IntN(len(options))] }

func (h *history) run() {
	for range 250 {
		r := pick(h, h.replicas[:]...)
		if h.archive != nil {
			h.archive.act(r)
		}
		switch n := h.rand.IntN(100); {
		case n < 52:
			h.write(r, n < 6)
		case n < 56:
			h.delete()
		case n < 59:
			h.moveCutoff()
		case n < 62:
			h.sweep(r)
		case n < 65:
			h.retry(r, func() error { return r.Flush(context.Background()) })
		case n < 68:
			time.Sleep(time.Duration(h.rand.IntN(600)) * time.Second)
		case n < 72:
			h.crash(r)
		case n < 73:
			h.restore(r)
		case n < 75:
			h.damage(r)
		case n < 77:
			h.changeLeader()
		case n < 80 && h.failing:
			r.setFailures(pick(h, 0.02, 0.3, 1))
			r.failed = true
		case n < 81:
			r.jobs = h.dailyJobs()
			r.ReviewJobs()
		case n < 83:
			h.damageExcerpt(r)
			h.scan(r)
		default:
			h.scan(r)
		}
	}
	h.finish()
}

// retry repeats an operation that the disk has failed, and in the end lets the disk recover.
func (h *history) retry(r *replica, do func() error) {
	h.t.Helper()
	err := do()
	for tries := 0; h.failing && tries < 8 && (errors.Is(err, ErrFull) || errors.Is(err, syscall.EIO)); tries++ {
		if tries == 3 {
			r.setFailures(0)
		}
		err = do()
	}
	check(h.t, err)
}

func (h *history) apply(r *replica, index uint64) (result Result) {
	h.retry(r, func() (err error) {
		result, err = r.Apply(context.Background(), index, h.log[index-1].command)
		return err
	})
	return result
}

func (h *history) catchUp(r *replica) {
	for index := r.Applied() + 1; index <= uint64(len(h.log)); index++ {
		got, want := h.apply(r, index), h.log[index-1].result
		if index <= r.inexact {
			got.Refusals = want.Refusals
		}
		if !reflect.DeepEqual(got, want) {
			h.t.Fatalf("entry %d ends with %+v, and before with %+v", index, got, want)
		}
	}
}

// changeLeader forgets the pending entries. The new leader knows nothing of the last one's.
func (h *history) changeLeader() {
	h.append(entry{})
	h.pending.Lead(uint64(len(h.log)), pick(h, 0, math.MaxInt))
}

// append has one replica apply a new entry at once. The other may lag.
func (h *history) append(e entry) {
	index := uint64(len(h.log)) + 1
	if e.verdict == nil {
		h.pending.Note(index, e.command)
	} else {
		defer func() { h.pending.Close(e.verdict, min(h.replicas[0].Applied(), pick(h, h.replicas[:]...).Applied())) }()
		err := h.pending.Admit(index, e.verdict)
		if errors.Is(err, verdict.ErrStale) {
			return
		}
		check(h.t, err)
		e.command = e.verdict.Command(h.rand.IntN(100) >= h.unjudged)
	}
	r := pick(h, h.replicas[:]...)
	h.catchUp(r)
	h.log = append(h.log, e)
	result := h.apply(r, index)
	h.log[index-1].result = result
	if IsEdit(e.command) {
		h.lastEdit = index
	}
	if e.verdict != nil {
		if result.Stale || len(result.Refusals) > 0 {
			h.t.Fatalf("entry %d was admitted, and ends with %+v", index, result)
		}
		result.Refusals = e.verdict.Refusals
	}
	if result.Stale {
		return
	}
	h.checkAttachment(e)
	if want := h.modelWrite(e.items, IsEdit(e.command), result.Refusals); !slices.Equal(result.Refusals, want) {
		h.t.Fatalf("entry %d has the refusals %+v, not %+v", index, result.Refusals, want)
	}
}

// modelWrite takes from the store's refusals only which items are deferred. No later item may take their place.
func (h *history) modelWrite(items []write, replace bool, got []batch.Refusal) (refusals []batch.Refusal) {
	deferred := model{}
	for i, item := range items {
		if slices.ContainsFunc(got, func(r batch.Refusal) bool { return r.Reason == batch.Deferred && r.Item <= i && i < r.Item+r.Count }) {
			refusals = batch.AppendDeferred(refusals, i)
			deferred.add(item.key, item.samples)
			continue
		}
		for j, t := range item.samples.Times {
			v := item.samples.Values[j]
			saved, found := h.model[string(item.key)][t]
			reason := batch.Conflict
			switch {
			case t < h.cutoff:
				reason = batch.Expired
			case !found || replace || saved == math.Float64bits(v):
				if _, overtakes := deferred[string(item.key)][t]; overtakes && !found {
					h.t.Fatalf("item %d takes the place of a deferred one", i)
				}
				h.model.set(item.key, t, v)
				continue
			}
			if n := len(refusals); n == 0 || refusals[n-1].Item != i || refusals[n-1].Reason != reason {
				refusals = append(refusals, batch.Refusal{Item: i, Reason: reason, Time: t})
			}
			refusals[len(refusals)-1].Count++
		}
	}
	return refusals
}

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
	if all := r.view.Load().Excerpts; len(all) > 0 {
		for _, f := range pick(h, all...).files() {
			flipBit(h.t, r.mem, f.disk.Path, h.rand.Float64())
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
	err := r.Sweep(context.Background(), func(_ context.Context, cmd []byte) error {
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
	files := slices.Collect(r.view.Load().files)
	if len(files) == 0 {
		return
	}
	damaged := pick(h, files...)
	flipBit(h.t, r.mem, damaged.disk.Path, h.rand.Float64())
	scrubAll(h.t, r.Store)
	if n := r.Stats().DamagedFiles; n != 1 {
		h.t.Fatalf("the scrub found %d damaged files", n)
	}
	peer := h.peer(r)
	h.catchUp(peer)
	r.inexact = max(r.inexact, uint64(len(h.log)))
	for _, f := range r.view.Load().Segments {
		for f.handle == damaged.handle && h.laggard.Applied() < max(f.Since, f.Deleted, f.Replaced) {
			must(apply(h.laggard, h.log[h.laggard.Applied()].command))
		}
	}
	peers := []Peer{h.laggard, peer.Store}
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
		if _, err := r.Scan(req, filter); err == nil {
			h.t.Fatal("a scan may start before the cutoff")
		}
		req.Start = h.cutoff
	}
	if r.archive != nil {
		req.Archive = r.archive.Batch()
		defer req.Archive.Close()
	}
	scan := must(r.Scan(req, filter))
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
		if err := compare(must(drain(r.Scan(list, everything))), h.model.records(list, everything)); err != nil {
			h.t.Fatalf("at index %d, %+v: %v", len(h.log), list, err)
		}
	}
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

// finish leaves the replicas alone for a while. Then they must hold nothing that was removed.
func (h *history) finish() {
	for _, r := range h.replicas {
		r.setFailures(0)
	}
	h.append(entry{command: CutoffCommand(series.MinTime)})
	leader := h.replicas[0]
	h.catchUp(leader)
	check(h.t, leader.Sweep(context.Background(), func(_ context.Context, cmd []byte) error {
		h.append(entry{command: cmd})
		h.catchUp(leader)
		return nil
	}))
	var want struct{ series, samples int64 }
	for _, samples := range h.model {
		want.series += int64(min(len(samples), 1))
		want.samples += int64(len(samples))
	}
	var tables [2][]byte
	for i, r := range h.replicas {
		h.catchUp(r)
		lastBusy := time.Now()
		time.Sleep(20 * time.Minute)
		holds(h.t, r.Store, h.model)
		synctest.Wait() // that scan may have met a damaged excerpt
		v := r.view.Load()
		if r.Durable() != r.Applied() || len(v.Tombstones) > 0 || v.Dropped.len() > 0 || r.SweepDue() {
			h.t.Fatalf("replica %d has work left at index %d: %+v", i, r.Applied(), v.contents)
		}
		// An idle store does not wake when a border among its future samples comes within a day.
		lacksExcerpts := r.ExcerptsDue() > 0 && len(planExcerpts(&v.contents, v.subjects, lastBusy).due) > 0
		if paths, _, _ := r.list(); lacksExcerpts || !h.failing && len(paths) != len(slices.Collect(v.filesAndExcerpts)) {
			h.t.Fatalf("replica %d lacks %d excerpts, and has the files %q", i, r.ExcerptsDue(), paths)
		}
		if r.ExcerptsDue() > 0 { // but it must write those when anything wakes it
			r.Store.jobs.update(nil)
			if time.Sleep(time.Second); r.ExcerptsDue() > 0 {
				h.t.Fatalf("replica %d has been woken, and still lacks %d excerpts", i, r.ExcerptsDue())
			}
		}
		var samples int64
		for _, f := range v.Segments {
			samples += f.Samples
		}
		// A mend may leave a sample in two files.
		mended := slices.ContainsFunc(h.replicas[:], func(r *replica) bool { return r.inexact > 0 || r.failed })
		if stats := r.Stats(); stats.Series != want.series || samples != want.samples && !mended {
			h.t.Fatalf("replica %d has %d series and %d samples on disk, not %+v", i, stats.Series, samples, want)
		}
		all := Want{FirstNumber: 1, LastNumber: math.MaxUint64, Generation: v.State.Generation}
		tables[i] = must(r.Supply(context.Background(), all, math.MaxInt)).Records
	}
	if !slices.Equal(tables[0], tables[1]) {
		h.t.Fatal("the replicas number their series differently")
	}
}
