package store

import (
	"context"
	"errors"
	"flag"
	"fmt"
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
	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/daily"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/compact"
	"kestrelgrid.example/sluice/internal/storage/store/excerpt"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
	"kestrelgrid.example/sluice/internal/storage/store/verdict"
)

var seeds = flag.Int("seeds", long.Count(40, 2), "how many random histories each model test runs")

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

// finish leaves the replicas alone for a while. Then they must hold nothing that was removed.
func (h *history) finish() {
	for _, r := range h.replicas {
		r.setFailures(0)
	}
	h.append(entry{command: CutoffCommand(series.MinTime)})
	leader := h.replicas[0]
	h.catchUp(leader)
	check(h.t, leader.Sweeper.Run(context.Background(), func(_ context.Context, cmd []byte) error {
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
		time.Sleep(20 * time.Minute)
		holds(h.t, r.Store, h.model)
		synctest.Wait() // that scan may have met a damaged excerpt
		v := r.versions.Current()
		if r.Durable() != r.Applied() || len(v.Tombstones) > 0 || v.Dropped.Len() > 0 || r.Sweeper.IsDue() {
			h.t.Fatalf("replica %d has work left at index %d: %+v", i, r.Applied(), v.Contents)
		}
		if r.ExcerptsDue() > 0 && len(excerpt.NewPlan(&v.Contents, v.Subjects, time.Now().Add(-compact.TickInterval)).Due) == 0 {
			time.Sleep(compact.TickInterval + time.Second) // the clock has made them due since the last tick
			v = r.versions.Current()
		}
		if paths, _, _ := r.versions.List(); r.ExcerptsDue() > 0 || !h.failing && len(paths) != len(slices.Collect(v.FilesAndExcerpts)) {
			h.t.Fatalf("replica %d lacks %d excerpts, and has the files %q", i, r.ExcerptsDue(), paths)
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
		all := repair.Want{FirstNumber: 1, LastNumber: math.MaxUint64, Generation: v.State.Generation}
		tables[i] = must(r.Repair.Supply(context.Background(), all, math.MaxInt)).Records
	}
	if !slices.Equal(tables[0], tables[1]) {
		h.t.Fatal("the replicas number their series differently")
	}
}
