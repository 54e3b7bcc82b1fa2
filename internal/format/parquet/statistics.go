package parquet

import (
	"math"

	"github.com/parquet-go/parquet-go/encoding/thrift"
	"github.com/parquet-go/parquet-go/format"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/vector"
)

// valueStatistics collects what a row group's metadata says about its values.
type valueStatistics struct {
	bounds   bounds[float64]
	sawNaN   bool
	nans     int64
	extremes [2]int64 // scratch space
}

// observePiece is observe in less time. A scale keeps the order of its integers, and so
// do the bits of floats from zero to infinity.
func (s *valueStatistics) observePiece(values []float64, integers []int64, scale chunk.Scale) {
	const infinity = 0x7FF << 52
	low, high := vector.LineRange(integers, 0, 0)
	if scale == chunk.FloatBits && (low < 0 || high > infinity) {
		s.observe(values)
		return
	}
	s.extremes = [2]int64{low, high}
	s.observe(scale.Floats(s.extremes[:]))
}

func (s *valueStatistics) observe(values []float64) {
	low, high := math.Inf(1), math.Inf(-1)
	for _, v := range values {
		if v < low {
			low = v
		}
		if v > high {
			high = v
		} else if math.IsNaN(v) {
			s.sawNaN = true
		}
	}
	if low <= high {
		s.bounds.add(low)
		s.bounds.add(high)
	}
}

func (s *valueStatistics) countNaNs(values []float64) {
	for _, v := range values {
		if math.IsNaN(v) {
			s.nans++
		}
	}
}

// end returns the statistics, and begins those of the next row group.
func (s *valueStatistics) end() (statistics format.Statistics) {
	// Readers disagree on where NaN sorts, so bounds beside one would hide rows.
	if !s.sawNaN {
		// The format asks that a bound of zero cover both zeros.
		if s.bounds.low == 0 {
			s.bounds.low = math.Copysign(0, -1)
		}
		if s.bounds.high == 0 {
			s.bounds.high = 0
		}
		statistics = s.bounds.statistics(func(v float64) []byte { return appendPlain(nil, []float64{v}) })
	}
	statistics.NaNCount = thrift.New(s.nans)
	*s = valueStatistics{}
	return statistics
}
