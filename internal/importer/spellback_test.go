package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/importer/mapping"
)

func TestAnInstantMustSpellItsOwnRow(t *testing.T) {
	change := time.Date(2026, 10, 25, 1, 0, 0, 0, time.UTC).UnixMilli()
	for s, isRight := range map[mapping.Sample]bool{
		{Time: change - 1, Offset: 120}: true, {Time: change - 1, Offset: 60}: false,
		{Time: change, Offset: 120}: true, {Time: change, Offset: 60}: true, {Time: change, Offset: 0}: false,
		{Time: change + 1, Offset: 120}: false, {Time: change + 1, Offset: 60}: true,
	} {
		j := &importJob{Config: pipedIn(t, "Europe/Oslo", ""), origins: origins{{name: "t.csv"}}}
		s.Kind = mapping.Local
		if err := j.newResolver(ignore).keep(s); (err == nil) != isRight {
			t.Errorf("%+v gives %v", s, err)
		}
	}
}

// night imports equal readings at some local times of a day in Oslo, and returns their times in UTC.
func night(t *testing.T, day, times string, o mapping.Options) string {
	text := "time,kw\n"
	for clock := range strings.FieldsSeq(times) {
		text += fmt.Sprintf("%s %s,0\n", day, clock)
	}
	cfg := pipedIn(t, "Europe/Oslo", text)
	o.Zone = cfg.Mapping.Zone
	cfg.Mapping = o
	got, _ := delivered(t, cfg)
	return strings.NewReplacer(`{__name__="kw"} `, "", "=0", "").Replace(got)
}

func TestEqualReadingsBesideAChangeOfTheClocksAreNoDuplicates(t *testing.T) {
	const spring, autumn, whole = "2026-03-29", "2026-10-25", "23:30 00:00 00:30 01:00 01:30 02:00 02:30"
	ends := mapping.Options{IntervalEnd: true}
	require(t, night(t, autumn, "01:30 02:00 02:30 02:00 02:30 03:00 03:30", ends), whole)
	require(t, night(t, autumn, "01:30 02:00 02:30 03:00 02:30 03:00 03:30", ends), whole)
	require(t, night(t, autumn, "03:30 03:00 02:30 02:00 02:30 02:00 01:30", ends), whole)
	require(t, night(t, autumn, "01:30 02:00 02:30 03:00 02:30 03:00 03:30", mapping.Options{RepeatedHour: mapping.First}), "![--interval-end]")
	require(t, night(t, spring, "01:00 02:00 03:00 04:00", mapping.Options{}), "![--tz '+01:00']")
	require(t, night(t, spring, "01:00 02:00 03:00 04:00", ends), "!would be one instant")
}

func TestAStepBackMustAgreeWithItsNeighbours(t *testing.T) {
	const autumn, repeated, late = "2026-10-25", "01:45 02:00 02:15 02:15 02:30 02:45 03:00", "01:45 02:00 02:15 02:45 02:30 03:00"
	for _, choice := range []string{"", mapping.ByRows, mapping.First} {
		require(t, night(t, autumn, repeated, mapping.Options{RepeatedHour: choice}), "![--repeated-hour first --duplicates first]")
	}
	require(t, night(t, autumn, late, mapping.Options{}), "![--repeated-hour rows]")
	for _, times := range []string{repeated, late} {
		got := night(t, autumn, times, mapping.Options{RepeatedHour: mapping.First, Duplicates: mapping.First})
		require(t, got, "23:45 00:00 00:15 00:30 00:45 02:00")
	}
}

func TestThreeShiftsUnderOneDateRaiseADoubt(t *testing.T) {
	require(t, night(t, "2026-11-16", "14:00 22:00 06:00", mapping.Options{}), "![--day-start 14:00]")
}

func TestALoneRowAtTheStartOfADayMayEndIt(t *testing.T) {
	require(t, night(t, "2026-11-16", "06:00", mapping.Options{DayStart: new(6 * time.Hour), IntervalEnd: true}), "![--day-start 06:01] [--day-start 05:59]")
	require(t, night(t, "2026-11-16", "06:00", mapping.Options{DayStart: new(6 * time.Hour)}), "05:00")
}

func TestAYearOfTwoDigitsGetsItsCentury(t *testing.T) {
	for date, want := range map[string]int{"28.12.99": 1999, "28.12.69": 1969, "28.12.00": 2000, "28.12.50": 2050, "28.12.60": 0} {
		cfg := piped("date,kw\n" + date + ",1.5\n")
		cfg.Mapping.Dialect.DateOrder = "dmy"
		preview, _, err := DryRun(t.Context(), cfg)
		if want == 0 && !strings.Contains(fmt.Sprint(err), "this century or the last") || want != 0 && time.UnixMilli(preview.MinTime).UTC().Year() != want {
			t.Errorf("%s gives %v, %v", date, time.UnixMilli(preview.MinTime), err)
		}
	}
}

func TestEmptyCellsDoNotMakeALongDay(t *testing.T) {
	text := "date,period,kw\n"
	for n := 1; n <= 24; n++ {
		text += fmt.Sprintf("2026-10-25,%d,%d.5\n", n, n)
	}
	cfg := pipedIn(t, "Europe/Oslo", text+"2026-10-25,25,\n")
	cfg.Mapping.Period = time.Hour
	got, _ := delivered(t, cfg)
	require(t, got, "!that day has 24 periods")
}
