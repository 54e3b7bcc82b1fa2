package wire_test

import (
	"testing"
	"time"
	_ "time/tzdata"

	"kestrelgrid.example/sluice/internal/dev/check/wire"
)

func TestStepsFollowTheCalendar(t *testing.T) {
	oslo, err := time.LoadLocation("Europe/Oslo")
	if err != nil {
		t.Fatal(err)
	}
	const hour = 60 * 60 * 1000
	q := wire.Query{Start: time.Date(2025, 10, 26, 0, 0, 0, 0, oslo).UnixMilli(), Step: 24 * hour, Zone: oslo}
	if got := q.StepFrom(q.Start+1) - q.Start; got != 25*hour {
		t.Errorf("the day on which the clocks go back has %d ms", got)
	}
}
