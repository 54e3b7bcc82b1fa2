package mapping

import (
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

// staggered returns a table with a row each minute, and a column of whole numbers.
func staggered(name string, number func(row int) int) string {
	return lines("time,"+name+",kw", 60, func(i int) string { return fmt.Sprintf("2027-05-14 06:%02d,%d,1.5", i, number(i)) })
}

// byChance is 0 or 1, in no rhythm.
func byChance(row int) int { return int(uint64(0x9e3779b97f4a7c15) >> row & 1) }

func TestDevicesThatTakeTurnsAreNoReadings(t *testing.T) {
	for name, number := range map[string]func(int) int{
		"panel":    func(i int) int { return 1 + byChance(i) },
		"battery":  func(i int) int { return 1 + i%2 },
		"inverter": func(i int) int { return 101 + i%5 },
		"room":     func(i int) int { return 7 + i%4/3 },
	} {
		expectLast(t, staggered(name, number), settings{}, "!--label-column "+name)
		expectLast(t, staggered(name, number)+"2027-05-14 07:00,,\n", settings{}, "!--label-column "+name)
		expectLast(t, staggered(name, number), settings{Options: Options{LabelColumns: []string{name}}}, "14T06:59 1.5")
	}
}

func TestReadingsUnderTheNameOfADeviceNeedNoFlag(t *testing.T) {
	for name, number := range map[string]func(int) int{
		"battery": func(i int) int { return 100 - i/7 },
		"room":    func(i int) int { return 20 + byChance(i) },
		"panel":   func(i int) int { return i * (60 - i) },
		"signal":  func(i int) int { return i % 2 },
	} {
		if samples, err := read(staggered(name, number), settings{}); len(samples) != 120 {
			t.Errorf("%s gives %d samples, %v", name, len(samples), err)
		}
	}
}

func TestSparseOrSlowReadingsDoNotTakeTurns(t *testing.T) {
	sparse := lines("time,kw,battery", 60, func(i int) string {
		return fmt.Sprintf("2027-05-14 06:%02d,1.5,%s", i, [4]string{"100"}[i%4])
	})
	daily := func(layout string) string {
		return lines("date,room,kwh", 120, func(i int) string {
			return fmt.Sprintf("%s,%d,1.5", time.Date(2025, 1, 1+i, 0, 0, 0, 0, time.UTC).Format(layout), 19+i/30)
		})
	}
	for table, want := range map[string]int{sparse: 75, daily("02.01.2006"): 240, daily("01/02/2006"): 240} {
		if samples, err := read(table, settings{}); len(samples) != want {
			t.Errorf("%.60q gives %d samples, %v", table, len(samples), err)
		}
	}
}

// Cell for cell, such a column may be readings.
func TestDevicesThatNeitherNameNorRhythmShowsAreNoReadings(t *testing.T) {
	knownbug.Expect(t, "are read as readings", func(t *testing.T) {
		if samples, _ := read(staggered("pump", func(i int) int { return 1 + byChance(i) }), settings{}); len(samples) == 120 {
			t.Error("the numbers of two pumps are read as readings")
		}
	})
}
