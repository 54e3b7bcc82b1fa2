package importer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/long"
)

// datedHours returns rows for some hours of each day, which stand under that day's date even if they pass 23.
func datedHours(header string, days int, hours []int) grid {
	return readings(header, days, len(hours), func(day, i int, _ string) string {
		return fmt.Sprintf("2027-05-%02d,%02d:00,%d", 1+day, hours[i]%24, hours[i])
	})
}

func hoursBut(from, to, gap int) (hours []int) {
	for hour := from; hour <= to; hour++ {
		if hour != gap {
			hours = append(hours, hour)
		}
	}
	return hours
}

func TestADayWithAGapStillShowsThatItRunsPastMidnight(t *testing.T) {
	check := func(header string, hours []int, start string) {
		t.Helper()
		g := datedHours(header, 3, hours)
		for range 2 {
			got, _ := delivered(t, piped(g.csv()))
			require(t, got, "![--day-start "+start)
			slices.Reverse(g[1:])
		}
	}
	for gap := 7; gap < 24; gap++ {
		check("date,time,kw", hoursBut(1, 24, gap), "00:01")
		check("date,time,kw", hoursBut(6, 29, gap), "06:00")
	}
	check("date,time,kw", []int{8, 16, 24}, "00:01")
	check("date,time,kw", hoursBut(18, 30, 0), "18:00")
	check("date,time (UTC+1),kw", hoursBut(1, 24, 0), "00:01")

	melted := datedHours("date,time,kw", 3, hoursBut(1, 24, 23))
	slices.SortStableFunc(melted[1:], func(a, b []string) int { return strings.Compare(fmt.Sprintf("%2s", a[2]), fmt.Sprintf("%2s", b[2])) })
	got, _ := delivered(t, piped(melted.csv()))
	require(t, got, "![--day-start 00:01")
}

func TestShuffledOrLateRowsDoNotRunPastMidnight(t *testing.T) {
	long.Only(t)
	random := rand.New(rand.NewPCG(1, 2))
	for _, hours := range [][]int{{0, 8, 16}, {0, 6, 12, 18}, hoursBut(0, 23, -1), hoursBut(6, 20, 0)} {
		g := datedHours("date,time,kw", 30, hours)
		want, _ := delivered(t, piped(g.csv()))
		require(t, fmt.Sprint(strings.Count(want, ":00=")), fmt.Sprint(30*len(hours)))
		second := 1 + len(hours)
		asText := slices.Clone(g)
		slices.SortFunc(asText[1:], func(a, b []string) int { return strings.Compare(a[0]+a[2]+":", b[0]+b[2]+":") })
		forms := []grid{
			slices.Concat(g[:second], g[second+1:], g[second:second+1]), // a day's first row came late
			slices.Concat(g[:1], g[second+2:], g[1:second+2]),           // two files were joined, the later first
		}
		if len(hours) > 4 {
			forms = append(forms, asText)
		}
		for range 20 {
			forms = append(forms, g.shuffled(random))
		}
		for _, form := range forms {
			got, _ := delivered(t, piped(form.csv()))
			require(t, got, want)
		}
	}
}

func TestADaysEndIsNoticedBesideAColumnOfOffsets(t *testing.T) {
	g := datedHours("date,time,kw,offset", 3, hoursBut(1, 24, 0))
	for i := range g[1:] {
		g[1+i] = append(g[1+i], "+01:00")
	}
	got, _ := delivered(t, piped(g.csv()))
	require(t, got, "!00:00 follows the last time of its own date")
}

func TestADayRunsPastMidnightWhereverItsOffsetStands(t *testing.T) {
	for _, offset := range []string{"+01:00", "+00:00", "-05:00", "+05:30"} {
		for header, format := range map[string]string{
			"date,time,offset,kw": "2027-05-%d,%02d:00,%s,%d", "date,time,kw": "2027-05-%d,%02d:00%s,%d",
			"time,kw": "2027-05-%dT%02d:00:00%s,%d", "when,kw": "%d.05.2027 %02d:00 %s,%d",
		} {
			table := func(start int, keepsDate bool) Config {
				return piped(readings(header, 3, 24, func(day, i int, _ string) string {
					date := 14 + day
					if !keepsDate {
						date += (start + i) / 24
					}
					return fmt.Sprintf(format, date, (start+i)%24, offset, 24*day+i)
				}).csv())
			}
			for start, flag := range map[int]time.Duration{1: time.Minute, 6: 6 * time.Hour} {
				want, _ := delivered(t, table(start, false))
				require(t, fmt.Sprint(strings.Count(want, "0=")), "72")
				got, _ := delivered(t, table(start, true))
				require(t, got, "![--day-start "+time.Time{}.Add(flag).Format("15:04"))
				cfg := table(start, true)
				cfg.Mapping.DayStart = &flag
				got, _ = delivered(t, cfg)
				require(t, got, want)
			}
		}
	}
}
