package client_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/apitest"
)

func TestATimeThatIsZeroOrFarOffIsNoBound(t *testing.T) {
	data := apitest.Generate(2, 50)
	c, query := connect(t, apitest.Options{Data: data})
	for _, bounds := range [][2]time.Time{{}, {time.Unix(math.MinInt64/2, 0), time.Unix(math.MaxInt64, 0)}} {
		query.Start, query.End = bounds[0], bounds[1]
		if trailer, err := c.Export(t.Context(), query, func(client.Series) error { return nil }); err != nil || trailer.Samples != 100 {
			t.Errorf("%v: got %+v, %v", bounds, trailer, err)
		}
	}
}

func TestALookbackIsNeverRounded(t *testing.T) {
	c, query := connect(t, apitest.Options{})
	query.Start, query.Step, query.Lookback = query.End, time.Minute, 300 // as if in seconds
	if _, err := c.Export(t.Context(), query, nil); err == nil {
		t.Error("300 ns pass for the default")
	}
}

func TestDaysWithoutAStartBeginAtTheZonesMidnight(t *testing.T) {
	c, s := connectToCluster(t, serverURL), hourly(48)
	if err := c.Write(t.Context(), s); err != nil {
		t.Fatal(err)
	}
	for name, want := range map[string][]float64{"Europe/Oslo": {23, 24, 1}, "America/New_York": {5, 24, 19}} {
		zone, err := time.LoadLocation(name)
		if err != nil {
			t.Fatal(err)
		}
		var sums []float64
		query := client.Query{Match: []string{s.Labels["__name__"]}, Step: 24 * time.Hour, Agg: "sum", Zone: name}
		_, err = c.Export(t.Context(), query, func(days client.Series) error {
			if first := time.UnixMilli(days.Timestamps[0]).In(zone); first.Format(time.TimeOnly) != "00:00:00" {
				t.Errorf("a day begins at %v", first)
			}
			sums = append(sums, days.Values...)
			return nil
		})
		if err != nil || !slices.Equal(sums, want) {
			t.Errorf("%s has the sums %v (%v), want %v", name, sums, err, want)
		}
	}
}
