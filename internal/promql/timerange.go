package promql

import (
	"time"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A timeRange is the times from start to end, both inclusive.
type timeRange struct{ start, end int64 }

// maxOverhang is the share of a range by which each of its ends may be moved.
const maxOverhang = 4

// toWholeChunks moves each end of r out to the next midnight, if that is near.
//
// Stored chunks end at midnight. Where a range cuts one, both replicas read and decode it, and one encodes it again,
// for every series. That costs several times as much as sending the chunk whole, and dropping the surplus after decoding.
// A retention cutoff is a midnight too, so the range passes none.
func (r timeRange) toWholeChunks(now time.Time) timeRange {
	if r.start < series.MinTime || r.end > series.MaxTime {
		return r
	}
	overhang := (r.end - r.start) / maxOverhang
	if start := chunk.WindowStart(r.start); r.start-start <= overhang {
		r.start = start
	}
	// Replicas differ in the samples that are being written, which are costly to confirm.
	if end := chunk.WindowStart(r.end) + chunk.Window - 1; end-r.end <= overhang && end < now.UnixMilli() {
		r.end = end
	}
	return r
}

// clip returns the samples of run that lie in r.
func (r timeRange) clip(run chunk.Samples) chunk.Samples {
	if n := run.Len(); n == 0 || r.start <= run.Times[0] && run.Times[n-1] <= r.end {
		return run
	}
	return run.Between(r.start, r.end)
}
