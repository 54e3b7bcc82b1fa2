package promql_test

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

var staleMarker = math.Float64frombits(series.StaleNaN)

func TestTheTimeWeightedMeanOfKnownSamples(t *testing.T) {
	const minute, hour = 60_000, 60 * 60_000
	for name, test := range map[string]struct {
		minutes  []int64
		values   []float64
		lookback int64
		want     map[int64]float64 // by the hour
	}{
		"a short surge":        {[]int64{-30, 20, 21}, []float64{100, 700, 100}, 50, map[int64]float64{0: 110, 1: 100}},
		"a marker ends it":     {[]int64{-10, 10, 20, 50}, []float64{100, 400, staleMarker, 100}, 30, map[int64]float64{0: 200, 1: 100}},
		"silent windows":       {[]int64{-1}, []float64{230.4}, 122, map[int64]float64{0: 230.4, 1: 230.4, 2: 230.4}},
		"just too old":         {[]int64{-5, 115}, []float64{1, 2}, 5, map[int64]float64{1: 2}},
		"only a marker":        {[]int64{10}, []float64{staleMarker}, 5, map[int64]float64{}},
		"the range cuts it":    {[]int64{150, 170, 185}, []float64{3, 6, 1000}, 60, map[int64]float64{2: 4}},
		"the largest values":   {[]int64{0, 30}, []float64{math.MaxFloat64, math.MaxFloat64}, 30, map[int64]float64{0: math.MaxFloat64}},
		"infinity":             {[]int64{0, 1, 60}, []float64{math.Inf(-1), 1, 2}, 5, map[int64]float64{0: math.Inf(-1), 1: 2}},
		"infinity on a border": {[]int64{0, 30, 60, 90}, []float64{1, math.Inf(1), 2, 2}, 30, map[int64]float64{0: math.Inf(1), 1: 2}},
		"NaN":                  {[]int64{0, 1, 60}, []float64{math.NaN(), 1, 2}, 5, map[int64]float64{0: math.NaN(), 1: 2}},
	} {
		samples := chunk.Samples{Values: test.values}
		for _, m := range test.minutes {
			samples.Times = append(samples.Times, m*minute)
		}
		req := stream.Query{Request: stream.Request{End: 3*hour - 1}, Step: hour, Agg: stream.TimeWeighted, Lookback: test.lookback * minute}
		var want []point
		for h := range int64(3) {
			if v, ok := test.want[h]; ok {
				want = append(want, point{nameOf(0), h * hour, series.Bits(v)})
			}
		}
		if got := (data{samples}).points(t, req, 2); !slices.Equal(got, want) {
			t.Errorf("%s: got %x, want %x", name, got, want)
		}
	}
}

// exactMean integrates each sample over a window by itself, in rational numbers.
func exactMean(s chunk.Samples, from, to, lookback int64) (mean float64, ok bool) {
	sum, length := new(big.Rat), int64(0)
	for i, at := range s.Times {
		until := at + lookback
		if i+1 < s.Len() {
			until = min(until, s.Times[i+1])
		}
		if held := min(until, to) - max(at, from); held > 0 && !series.IsStale(s.Values[i]) {
			term := new(big.Rat).SetFloat64(s.Values[i])
			sum.Add(sum, term.Mul(term, big.NewRat(held, 1)))
			length += held
		}
	}
	if length == 0 {
		return 0, false
	}
	mean, _ = sum.Quo(sum, big.NewRat(length, 1)).Float64()
	return mean, true
}

// The borders come from package time, and not from package calendar. They span a leap day, and several changes of the clocks.
func TestCalendarStepsAndMeansAgreeWithADirectCount(t *testing.T) {
	for seed := range uint64(120) {
		random := rand.New(rand.NewPCG(seed, 1))
		zone := []string{"UTC", "Europe/Oslo", "Australia/Lord_Howe", "America/New_York", "Asia/Kathmandu"}[seed%5]
		location, err := time.LoadLocation(zone)
		if err != nil {
			t.Fatal(err)
		}
		req := stream.Query{Zone: zone, Lookback: []int64{1, 5 * 60_000, calendar.Day, 70 * calendar.Day}[random.IntN(4)]}
		months, days, hours := 0, 0, 0
		switch seed % 4 {
		case 0, 1:
			months = []int{1, 1, 3, 12}[random.IntN(4)]
			req.Months, req.Step = months, int64(months)*calendar.MeanMonth
		case 2:
			days, req.Step = 7, 7*calendar.Day
		default:
			hours = []int{100, 30, 7}[random.IntN(3)] // the last gives several columns
			req.Step = int64(hours) * time.Hour.Milliseconds()
		}
		border := func(i int) int64 {
			return time.Date(2023, time.Month(1+i*months), 1+i*days, 0, 0, 0, 0, location).UnixMilli() + int64(i*hours)*time.Hour.Milliseconds()
		}
		req.Start, req.End = border(0), border(0)+500*calendar.Day+random.Int64N(300*calendar.Day)
		d := make(data, 3)
		for i := range d {
			for at, step := req.Start-80*calendar.Day, 0; at < req.End+calendar.Day; {
				for border(step) <= at+1 {
					step++
				}
				// Bursts, long silences, and samples on and just before the borders.
				next := []int64{at + 1 + random.Int64N(600_000), at + 1 + random.Int64N(3*calendar.Day), border(step) - random.Int64N(2)}
				if i == 0 && hours != 0 { // about one sample for each step
					next[1] = at + 1 + random.Int64N(2*req.Step)
				}
				if at = next[random.IntN(2+random.IntN(2))]; random.IntN(60) == 0 {
					at += random.Int64N(200 * calendar.Day)
				}
				if d[i].Append(at, float64(1+random.IntN(9999))/10); random.IntN(9) == 0 {
					d[i].Values[d[i].Len()-1] = staleMarker
				}
			}
		}

		var wantMeans, wantCounts []point
		for i, s := range d {
			for step := 0; border(step) <= req.End; step++ {
				from, to := border(step), min(border(step+1), req.End+1)
				if mean, ok := exactMean(s, from, to, req.Lookback); ok {
					wantMeans = append(wantMeans, point{nameOf(i), from, series.Bits(mean)})
				}
				if count := len(slices.DeleteFunc(slices.Clone(s.Between(from, to-1).Values), series.IsStale)); count > 0 {
					wantCounts = append(wantCounts, point{nameOf(i), from, series.Bits(float64(count))})
				}
			}
		}
		for agg, want := range map[stream.Agg][]point{stream.TimeWeighted: wantMeans, "count": wantCounts} {
			req.Agg, req.After = agg, series.Cursor{}
			got := d.points(t, req, chunk.MaxSamples)
			const roundings = 6 // units in the last place
			isClose := func(a, b point) bool {
				return a.series == b.series && a.time == b.time && max(a.bits, b.bits)-min(a.bits, b.bits) <= roundings
			}
			if !slices.EqualFunc(got, want, isClose) || len(want) == 0 {
				t.Fatalf("seed %d, %s: got %v, want %v", seed, agg, got, want)
			}
			// Other pieces, and a stream that is resumed inside a series, must give the same bits.
			at := random.IntN(len(got))
			req.After = series.Cursor{Key: keyOf(int(got[at].series[4] - '0')), Time: got[at].time}
			if rest := d.points(t, req, 1+random.IntN(4)); !slices.Equal(rest, got[at+1:]) {
				t.Fatalf("seed %d, %s: after %v come %v, want %v", seed, agg, got[at], rest, got[at+1:])
			}
		}
	}
}
