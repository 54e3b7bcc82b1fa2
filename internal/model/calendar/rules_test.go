package calendar_test

import (
	"archive/zip"
	"io"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/series"
)

func load(t *testing.T, name string) *calendar.Zone {
	t.Helper()
	zone, err := calendar.Load(name, "")
	if err != nil {
		t.Fatal(err)
	}
	return zone
}

// allLocations returns each zone twice: as Go ships it, and as this machine has it.
func allLocations(t *testing.T) (locations []*time.Location) {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		t.Fatal(err)
	}
	archive, err := zip.OpenReader(filepath.Join(strings.TrimSpace(string(root)), "lib/time/zoneinfo.zip"))
	if err != nil {
		t.Fatal(err)
	}
	defer archive.Close()
	for _, entry := range archive.File {
		file, err := entry.Open()
		if err != nil {
			t.Fatal(err)
		}
		data, _ := io.ReadAll(file) // a short read fails below
		shipped, err := time.LoadLocationFromTZData(entry.Name, data)
		if err != nil {
			t.Fatal(err)
		}
		local, err := time.LoadLocation(entry.Name)
		if err != nil {
			t.Fatal(err)
		}
		locations = append(locations, shipped, local)
	}
	return locations
}

func TestEveryZoneKeepsItsRulesOnAnotherMachine(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, location := range allLocations(t) {
		sent, err := calendar.In(location)
		if err != nil {
			t.Errorf("%s: %v", location, err)
			continue
		}
		received, err := calendar.Load("Nowhere/Known", sent.Rules())
		if err != nil {
			t.Fatalf("%s: %v", location, err)
		}
		offset := func(t int64) int64 {
			_, seconds := time.UnixMilli(t).In(location).Zone()
			return int64(seconds) * 1000
		}
		for i := range 600 {
			years := [][2]int{{1, 10_000}, {1840, 2110}, {2495, 2505}}[i%3]
			at := time.Date(years[0]+random.IntN(years[1]-years[0]), 1, 1, random.IntN(366*24), 0, 0, 0, time.UTC).UnixMilli()
			last, next := received.Changes(at)
			isChange := func(t int64) bool { return t < series.MinTime || t > series.MaxTime || offset(t-1) != offset(t) }
			if last > at || next <= at || !isChange(last) || !isChange(next) ||
				offset(max(last, series.MinTime)) != offset(at) || offset(min(next-1, series.MaxTime)) != offset(at) {
				t.Fatalf("%s: the changes around %d are %d and %d", location, at, last, next)
			}
			reading := at + offset(at)
			if first := received.Reaches(reading); first > at || first+offset(first) != reading {
				t.Fatalf("%s: the clocks show %d at %d, and not first at %d", location, reading, at, first)
			}
		}
	}
}

func TestZonesAgreeUntilTheirClocksDiffer(t *testing.T) {
	oslo, algiers := load(t, "Europe/Oslo"), load(t, "Africa/Algiers")
	summer := time.Date(2026, 3, 29, 1, 0, 0, 0, time.UTC).UnixMilli()
	if winter := summer - 100*calendar.Day; !oslo.Agrees(algiers, winter, summer-1) || oslo.Agrees(algiers, winter, summer) {
		t.Error("Oslo and Algiers do not part when summer time begins")
	}
}

// Rules come with requests, so none may make the ticks go back.
func FuzzRules(f *testing.F) {
	for _, name := range []string{"Pacific/Apia", "America/Juneau", "Asia/Tokyo", "Europe/Oslo"} {
		zone, _ := calendar.Load(name, "")
		f.Add(zone.Rules(), int64(1_325_000_000_000))
		f.Add(zone.Rules()[:20], int64(-3_225_300_000_000))
	}
	f.Fuzz(func(t *testing.T, rules string, near int64) {
		zone, err := calendar.Load("Nowhere/Known", rules)
		if err != nil {
			return
		}
		change, _ := zone.Changes(near % series.MaxTime)
		ticks := calendar.NewTicks(max(change, series.MinTime)+near%(2*calendar.Day), calendar.Day, zone)
		for i := range 10 {
			if ticks.Time(i+1) <= ticks.Time(i) || ticks.Through(ticks.Time(i)) != i+1 {
				t.Fatalf("tick %d is at %d, and the next at %d", i, ticks.Time(i), ticks.Time(i+1))
			}
		}
	})
}
