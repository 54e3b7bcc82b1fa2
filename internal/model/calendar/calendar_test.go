package calendar_test

import (
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/calendar"
)

// The starts of the days are found by watching the date change, a quarter of an hour at a time.
func TestTicksOfADayAreTheStartsOfDays(t *testing.T) {
	for name, year := range map[string]int{
		"Europe/Oslo": 2026, "America/Sao_Paulo": 2018, "America/Havana": 2023, "Australia/Lord_Howe": 2040,
	} {
		location, err := time.LoadLocation(name)
		if err != nil {
			t.Fatal(err)
		}
		var starts []int64
		odd := 0
		for at := time.Date(year, 1, 1, 12, 0, 0, 0, location); at.Year() < year+2; {
			next := at.Add(15 * time.Minute)
			if next.Day() != at.Day() {
				if n := len(starts); n > 0 && next.UnixMilli()-starts[n-1] != calendar.Day {
					odd++
				}
				starts = append(starts, next.UnixMilli())
			}
			at = next
		}
		if odd < 2 {
			t.Fatalf("%s has %d days that are not 24 hours long", name, odd)
		}
		for first := range 366 {
			ticks := calendar.NewTicks(starts[first], calendar.Day, load(t, name))
			for i, want := range starts[first:] {
				if got := ticks.Time(i); got != want || ticks.Through(want) != i+1 || ticks.Through(want-1) != i {
					t.Fatalf("%s: %d days after %d is %d, want %d", name, i, starts[first], got, want)
				}
			}
		}
	}
}

func TestTicksKeepTheirTimeOfDayAndTheirOrder(t *testing.T) {
	for _, c := range []struct {
		zone, start string
		want        []string
	}{
		{"Europe/Oslo", "2026-10-24T06:00:00+02:00", []string{"2026-10-25T06:00:00+01:00"}},
		{"Europe/Oslo", "2026-10-24T02:30:00+02:00", []string{"2026-10-25T02:30:00+02:00", "2026-10-26T02:30:00+01:00"}},
		{"Europe/Oslo", "2027-03-27T02:30:00+01:00", []string{"2027-03-28T03:00:00+02:00", "2027-03-29T02:30:00+02:00"}},
		{"Pacific/Apia", "2011-12-29T00:00:00-10:00", []string{"2011-12-29T23:59:59.999-10:00", "2011-12-31T00:00:00+14:00"}},
	} {
		millis := func(text string) int64 {
			at, err := time.Parse(time.RFC3339Nano, text)
			if err != nil {
				t.Fatal(err)
			}
			return at.UnixMilli()
		}
		ticks := calendar.NewTicks(millis(c.start), calendar.Day, load(t, c.zone))
		for i, want := range c.want {
			if got := ticks.Time(i + 1); got != millis(want) {
				t.Errorf("%d days after %s is %v, want %s", i+1, c.start, time.UnixMilli(got).UTC(), want)
			}
		}
	}
}
