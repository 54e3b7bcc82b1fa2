package bench

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/timing"
)

// A histogram counts waits by their number of steps above a millisecond. Each step is 2% longer.
type histogram map[int]int64

const histogramStep = 1.02

func stepOf(wait time.Duration) int {
	return int(math.Round(math.Log(max(milliseconds(wait), 0.01)) / math.Log(histogramStep)))
}

// quantile returns milliseconds, or NaN without a wait.
func (h histogram) quantile(q float64) float64 {
	var count int64
	for _, n := range h {
		count += n
	}
	rank := int64(math.Ceil(q * float64(count)))
	for _, step := range slices.Sorted(maps.Keys(h)) {
		if rank -= h[step]; rank <= 0 {
			return math.Pow(histogramStep, float64(step))
		}
	}
	return math.NaN()
}

// A waitRow is a part of what some requests met in one second of the wall clock. Rows add up, also over processes.
type waitRow struct {
	Second int64 `json:"second"`
	// Done counts the samples that were saved then, or the queries that were answered.
	Done   int64 `json:"done,omitempty"`
	Errors int64 `json:"errors,omitempty"`
	// Waits are those of the requests that were due then.
	Waits histogram `json:"waits,omitempty"`
}

func (r *waitRow) add(other waitRow) {
	r.Done, r.Errors = r.Done+other.Done, r.Errors+other.Errors
	if r.Waits == nil {
		r.Waits = make(histogram)
	}
	for step, count := range other.Waits {
		r.Waits[step] += count
	}
}

// SumWaits returns the figures of some seconds, without the last, from the logs of any number of processes.
func SumWaits(logs io.Reader, from, to int64) (f Figures, _ error) {
	var sum waitRow
	for decoder := json.NewDecoder(logs); decoder.More(); {
		var row waitRow
		if err := decoder.Decode(&row); err != nil {
			return nil, err
		}
		if from <= row.Second && row.Second < to {
			sum.add(row)
		}
	}
	f.add("done_per_second", float64(sum.Done)/float64(to-from))
	f.add("errors", float64(sum.Errors))
	f.add("wait_p50_ms", sum.Waits.quantile(0.5))
	f.add("wait_p99_ms", sum.Waits.quantile(0.99))
	f.add("wait_max_ms", sum.Waits.quantile(1))
	return f, nil
}

// A waitLog writes waitRows as lines of JSON, once a second.
type waitLog struct {
	mu   sync.Mutex
	rows map[int64]*waitRow // that are not written yet

	cancel  context.CancelFunc
	writing errgroup.Group
}

// startWaitLog takes nil for a log that nobody reads.
func startWaitLog(ctx context.Context, out io.Writer) *waitLog {
	if out == nil {
		out = io.Discard
	}
	l := &waitLog{rows: make(map[int64]*waitRow)}
	ctx, l.cancel = context.WithCancel(context.WithoutCancel(ctx))
	l.writing.Go(func() (err error) {
		for more := true; more && err == nil; {
			more = timing.Sleep(ctx, time.Second)
			err = l.flush(out)
		}
		return err
	})
	return l
}

func (l *waitLog) close() error {
	l.cancel()
	return l.writing.Wait()
}

// answered notes a request that has just succeeded, for so many samples or queries.
func (l *waitLog) answered(due time.Time, done int) {
	now := time.Now()
	l.add(waitRow{Second: due.Unix(), Waits: histogram{stepOf(now.Sub(due)): 1}})
	l.add(waitRow{Second: now.Unix(), Done: int64(done)})
}

func (l *waitLog) failed() { l.add(waitRow{Second: time.Now().Unix(), Errors: 1}) }

func (l *waitLog) add(row waitRow) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.rows[row.Second] == nil {
		l.rows[row.Second] = &waitRow{Second: row.Second}
	}
	l.rows[row.Second].add(row)
}

func (l *waitLog) flush(out io.Writer) error {
	l.mu.Lock()
	rows := l.rows
	l.rows = make(map[int64]*waitRow)
	l.mu.Unlock()
	for _, second := range slices.Sorted(maps.Keys(rows)) {
		if err := json.NewEncoder(out).Encode(rows[second]); err != nil {
			return err
		}
	}
	return nil
}
