package client_test

import (
	"math"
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
