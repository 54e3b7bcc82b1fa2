package daily

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/selector"
)

func TestWhichJobsAreServed(t *testing.T) {
	// A run is a metric, with ! if its job has a name. +N lets so many hours pass.
	var crowd string
	for i := range 2 * maxRemembered {
		crowd += fmt.Sprint(" x", i)
	}
	for name, c := range map[string]struct{ runs, served string }{
		"the first run is enough":           {"night", "night"},
		"one that does not return expires":  {"night once +24 night +27", "night"},
		"a repeat within hours is no proof": {"once +1 once +50", ""},
		"a name is":                         {"night! +300", "night"},
		"all expire":                        {"night! +336", ""},
		"a first night keeps its place":     {"night a b c d e", "night a b c"},
		"a second night passes others":      {"a b c d night +24 night", "night a b c"},
		"a crowd pushes out only itself":    {"night +24 night" + crowd, "night x17 x18 x19"},
		"nor does a crowd with names":       {"night!" + strings.ReplaceAll(crowd, " x", " !x"), "night x0 x1 x2"},
		"a lapsed job gives way":            {"a! b! c! d! +72 e! once", "e a b c"},
	} {
		var known []Job
		now := time.Unix(1e9, 0)
		for word := range strings.FieldsSeq(c.runs) {
			if pause, err := time.ParseDuration(word + "h"); err == nil {
				now = now.Add(pause)
				continue
			}
			selectors, _ := selector.Unlimited().Parse(strings.Trim(word, "!"))
			run := Job{Read: Read{Selectors: selectors}, Days: 1, Recurs: strings.Contains(word, "!"), Heard: now.UnixMilli()}
			known, _ = Learn(known, run)
			if _, hasChanged := Learn(known, run); hasChanged || len(known) > maxRemembered {
				t.Errorf("%s: a second %s changes %d jobs", name, word, len(known))
			}
		}
		var served []string
		for _, j := range Served(known, now) {
			served = append(served, j.Selectors[0][0].Value)
		}
		if got := strings.Join(served, " "); got != c.served {
			t.Errorf("%s: %q are served, not %q", name, got, c.served)
		}
	}
}

func TestAReadIsTheSameWhenTheClocksChange(t *testing.T) {
	const lookback, step = 16 * 60_000, 60_000
	for _, name := range []string{"UTC", "Europe/Oslo", "Pacific/Kiritimati", "America/Santiago"} {
		zone, _ := calendar.Load(name, "")
		start := time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
		all := midnights(zone, start, start+365*calendar.Day-1)
		if len(all) != 365 {
			t.Fatalf("%s has %d midnights", name, len(all))
		}
		for i, end := range all[1:] {
			day, err := DayAround((all[i]+end)/2, name)
			read, ok := day.Read(nil, all[i]-lookback, end-step)
			if err != nil || !ok || read.Start != -lookback || read.End != 1-step {
				t.Fatalf("day %d of %s has %+v, with %v", i, name, read, err)
			}
			if got := read.AppendBorders(nil, zone, all[i], end); !slices.Equal(got, []int64{end - lookback, end - step + 1}) {
				t.Fatalf("day %d of %s ends at %d, and has the borders %d", i, name, end, got)
			}
		}
	}
}

func TestCostlyReadsAreNotLearned(t *testing.T) {
	day, _ := DayAround(calendar.Day/2, "")
	for text, start := range map[string]int64{
		`{id="` + strings.Repeat("x", maxSelectorBytes) + `"}`: 0,
		`{id=~".*a.{40}b"}`: 0,
		"week":              -7 * calendar.Day,
	} {
		selectors, err := selector.Unlimited().Parse(text)
		if _, ok := day.Read(selectors, start, calendar.Day-1); ok || err != nil {
			t.Errorf("%.30s from %d is learned, with %v", text, start, err)
		}
	}
}
