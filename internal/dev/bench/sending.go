package bench

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/sluice/internal/base/timing"
)

const progressEvery = 10 * time.Second

// A sending is the record of one call of senders.send.
type sending struct {
	began     time.Time
	wall      time.Duration
	fixedRate bool

	mu             sync.Mutex
	samples, bytes int64
	requests       []sentRequest // in the order in which they were saved
}

// A sentRequest has its times since the sending began. Without a fixed rate, it is due when it leaves.
type sentRequest struct {
	due, left, saved time.Duration
	samples          int
}

func (r sentRequest) wait() time.Duration { return r.saved - r.due }

// timesOf returns one time for each request.
func timesOf(requests []sentRequest, of func(sentRequest) time.Duration) []time.Duration {
	times := make([]time.Duration, len(requests))
	for i, r := range requests {
		times[i] = of(r)
	}
	return times
}

// An interval is some time of the wall clock.
type interval struct {
	began  time.Time
	length time.Duration
}

// waitsDuring returns the waits of the requests that were due in any of the intervals.
func (s *sending) waitsDuring(intervals ...interval) (waits []time.Duration) {
	for _, r := range s.requests {
		if slices.ContainsFunc(intervals, func(i interval) bool {
			from := i.began.Sub(s.began)
			return from <= r.due && r.due < from+i.length
		}) {
			waits = append(waits, r.wait())
		}
	}
	return waits
}

// add records a request that has just been saved.
func (s *sending) add(due, left time.Time, samples, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.requests = append(s.requests, sentRequest{due.Sub(s.began), left.Sub(s.began), time.Since(s.began), samples})
	s.samples += int64(samples)
	s.bytes += int64(bytes)
}

func (s *sending) logProgress(ctx context.Context, log *slog.Logger) {
	var samples int64
	for requests := 0; timing.Sleep(ctx, progressEvery); {
		s.mu.Lock()
		more, waits := s.samples-samples, timesOf(s.requests[requests:], sentRequest.wait)
		samples, requests = s.samples, len(s.requests)
		s.mu.Unlock()
		var median, tail time.Duration
		if len(waits) > 0 {
			median, tail = quantile(waits, 0.5), quantile(waits, 0.99)
		}
		log.Info("sending", "samples", samples, "per_second", int64(float64(more)/progressEvery.Seconds()),
			"wait_p50", median.Round(time.Millisecond), "wait_p99", tail.Round(time.Millisecond))
	}
}

// rateKept compares the time over which the requests were due with that over which they were saved.
// A wait that stays the same does not lower it.
func (s *sending) rateKept() float64 {
	if len(s.requests) == 0 {
		return math.NaN()
	}
	due := timesOf(s.requests, func(r sentRequest) time.Duration { return r.due })
	saving := s.requests[len(s.requests)-1].saved - s.requests[0].saved
	return min(1, float64(slices.Max(due)-slices.Min(due))/float64(saving))
}

// writeTimeline writes CSV with a row for each second of the wall clock, so that those of several machines
// can be joined. A row has the samples that were saved in that second, and the waits of the requests that were due.
func (s *sending) writeTimeline(w io.Writer) error {
	type second struct {
		due, saved int
		waits      []time.Duration
	}
	first := s.began.Unix()
	index := func(since time.Duration) int64 { return s.began.Add(since).Unix() - first }
	seconds := make([]second, index(s.wall)+1)
	for _, r := range s.requests {
		due := &seconds[index(r.due)]
		due.due, due.waits = due.due+r.samples, append(due.waits, r.wait())
		seconds[index(r.saved)].saved += r.samples
	}
	out := bufio.NewWriter(w)
	fmt.Fprintln(out, "unix_second,samples_due,samples_saved,wait_p50_ms,wait_p99_ms,wait_max_ms")
	for i, second := range seconds {
		waits := ",,"
		if len(second.waits) > 0 {
			waits = fmt.Sprintf("%d,%d,%d", quantile(second.waits, 0.5).Milliseconds(),
				quantile(second.waits, 0.99).Milliseconds(), slices.Max(second.waits).Milliseconds())
		}
		fmt.Fprintf(out, "%d,%d,%d,%s\n", first+int64(i), second.due, second.saved, waits)
	}
	return out.Flush()
}

func (f *Figures) addSending(record *sending) {
	f.add("samples", float64(record.samples))
	f.add("body_bytes_per_sample", float64(record.bytes)/float64(record.samples))
	f.addSpread("wait", timesOf(record.requests, sentRequest.wait))
	if record.fixedRate && len(record.requests) > 0 {
		f.addSpread("wait_to_leave", timesOf(record.requests, func(r sentRequest) time.Duration { return r.left - r.due }))
		f.add("rate_kept_percent", 100*record.rateKept())
	}
	f.add("million_samples_per_second", float64(record.samples)/1e6/record.wall.Seconds())
	f.add("wall_seconds", record.wall.Seconds())
}
