package promql_test

import (
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

const (
	oslo    = "Europe/Oslo"
	quarter = 15 * minute
)

// quarterHours returns a series whose value is its time, for some days on either side of t.
func quarterHours(t, days int64) []stored {
	var s stored
	s.key, _ = series.KeyFromMap(map[string]string{"__name__": "m"})
	for at := t - days*calendar.Day; at < t+days*calendar.Day; at += quarter {
		s.Append(at, float64(at))
	}
	return []stored{s}
}

func TestDaysFollowTheCalendarAtAnyStep(t *testing.T) {
	t.Parallel()
	zone, _ := calendar.Load(oslo, "")
	for _, day := range []time.Time{time.Date(2025, 10, 26, 1, 0, 0, 0, time.UTC), time.Date(2025, 3, 30, 1, 0, 0, 0, time.UTC)} {
		change := day.UnixMilli()
		sound := newTree(quarterHours(change, 5), 1)
		ago := func(t, days int64) float64 { return float64(zone.AddDays(t, -days)) }
		for query, want := range map[string]func(t int64) float64{
			"m offset 1d":                                         func(t int64) float64 { return ago(t, 1) },
			"m offset -1d":                                        func(t int64) float64 { return ago(t, -1) },
			"min_over_time(m[1d])":                                func(t int64) float64 { return ago(t, 1) + quarter },
			"count_over_time(m[1d] offset 1d)":                    func(t int64) float64 { return (ago(t, 1) - ago(t, 2)) / quarter },
			"max_over_time(m[15m] offset 1d)":                     func(t int64) float64 { return ago(t, 1) },
			"first_over_time(m[1d:15m])":                          func(t int64) float64 { return ago(t, 1) + quarter },
			"last_over_time((m offset 1d)[1m:1m])":                func(t int64) float64 { return float64(t - calendar.Day) },
			fmt.Sprint("m offset 1d @ ", (change+2*quarter)/1000): func(int64) float64 { return ago(change+2*quarter, 1) },
		} {
			// The ranges begin and end before, in and after the hour that comes twice.
			for i, r := range []struct{ from, to, step int64 }{
				{-200, 200, 1}, {-1, 1, 1}, {-2, 20, 3}, {-20, 0, 1}, {50, 50, 0}, {-150, 150, 24},
			} {
				req := stream.Query{
					PromQL: query, Zone: oslo, Step: r.step * quarter,
					Request: stream.Request{Start: change + r.from*quarter, End: change + r.to*quarter},
				}
				for _, tree := range []*tree{sound, sound.harsh(uint64(i), 1)} {
					got, _, err := tree.query(req)
					if err != nil || len(got) != 1 || int64(len(got[0].Floats)) != (r.to-r.from)/max(r.step, 1)+1 {
						t.Fatalf("%s over %v gives %.200v, %v", query, r, got, err)
					}
					for _, p := range got[0].Floats {
						if p.F != want(p.T) {
							t.Fatalf("%s over %v gives %v, want %f", query, r, p, want(p.T))
						}
					}
				}
			}
		}
	}
}

// Some of these offsets come out of the parser a millisecond short.
func TestLongOffsetsOfWholeDaysFollowTheCalendar(t *testing.T) {
	t.Parallel()
	zone, _ := calendar.Load(oslo, "")
	start := time.Date(2024, 10, 10, 22, 0, 0, 0, time.UTC).UnixMilli()
	for days := int64(380); days < 400; days++ {
		end := zone.AddDays(start, days)
		query := fmt.Sprintf("last_over_time(m[1d] offset (1ms - %dd))", days)
		got, _, err := newTree(quarterHours(end, 1), 1).query(stream.Query{
			PromQL: query, Zone: oslo, Step: calendar.Day,
			Request: stream.Request{Start: start, End: start},
		})
		if err != nil || len(got) != 1 || got[0].Floats[0].F != float64(end-quarter) {
			t.Errorf("%s gives %v, %v, want %d", query, got, err, end-quarter)
		}
	}
}
