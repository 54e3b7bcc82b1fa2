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

func TestTheRowsOfAnOutageHideNoDevices(t *testing.T) {
	outages := map[string]func(row int) bool{
		"later":   func(int) bool { return false },
		"one row": func(row int) bool { return row == 20 },
		"nights":  func(row int) bool { return row%100 >= 40 },
	}
	for outage, isOut := range outages {
		for _, form := range []struct{ number, missing string }{{"%d", ""}, {"%d.0", ""}, {"%d", "NaN"}, {`"%d,0"`, "NA"}} {
			for _, name := range []string{"inverter", "panel"} {
				t.Run(fmt.Sprint(outage, form, name), func(t *testing.T) {
					// The row's number is there in an outage too.
					table := lines(",time,"+name+",kw", 240, func(i int) string {
						cells := fmt.Sprintf(form.number+",7", 1+i%3)
						if isOut(i) {
							cells = form.missing + "," + form.missing
						}
						return fmt.Sprintf("%d,2027-05-14 %02d:%02d,%s", i, i/60, i%60, cells)
					})
					expectLast(t, table, settings{}, "!--label-column "+name)
					expectLast(t, table, settings{Options: Options{ValueColumns: []string{"kw"}}}, "!--label-column "+name)
				})
			}
		}
	}
}

func TestReadingsWithGapsDoNotTakeTurns(t *testing.T) {
	for name, cells := range map[string]func(i int) string{
		"a charge that falls, with its signal": func(i int) string { return [4]string{fmt.Sprintf("%d.0,-70", 100-i/40), ",", ",", ","}[i%4] },
		"on and off, as events":                func(i int) string { return [4]string{"1", "", "0"}[i%4] + ",-70" },
		"a steady charge that misses rows":     func(i int) string { return [4]string{"", "100", "100", "100"}[i%4] + ",-70" },
		"fractions":                            func(i int) string { return fmt.Sprintf("%d.5,-70", i%3) },
	} {
		table := lines("time,battery,rssi", 240, func(i int) string { return fmt.Sprintf("2027-05-14 %02d:%02d,%s", i/60, i%60, cells(i)) })
		if _, err := read(table, settings{}); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestFloatsOfDayAndNightDoNotTakeTurns(t *testing.T) {
	for _, times := range []struct{ header, layout string }{{"time", time.DateTime}, {"date,time", "2006-01-02,15:04"}} {
		table := func(every time.Duration, cells ...string) string {
			return lines(times.header+",inverter,kw", 60, func(i int) string {
				at := time.Date(2027, 5, 14, 0, 0, 0, 0, time.UTC).Add(time.Duration(i) * every)
				return fmt.Sprintf("%s,%s,1.5", at.Format(times.layout), cells[i%2])
			})
		}
		expectLast(t, table(12*time.Hour, "0.0", "3000.0"), settings{}, "2027-06-12T12:00 1.5")
		expectLast(t, table(12*time.Hour, "1.0", "2.0"), settings{}, "!--label-column inverter")
		expectLast(t, table(time.Minute, "101.0", "205.0"), settings{}, "!--label-column inverter")
	}
}

func TestAFloatThatIsOffOrOnDoesNotTakeTurns(t *testing.T) {
	table := lines("time,charger,kw", 240, func(i int) string {
		return fmt.Sprintf("2027-05-%02d %02d:00,%d.0,1.5", 5+i/24, i%24, [24]int{2: 11}[i%24])
	})
	expectLast(t, table, settings{}, "14T23:00 1.5")
}

func TestTheAdviceAboutDevicesMakesNoSeriesOfAnOutage(t *testing.T) {
	table := staggered("inverter", func(i int) int { return 1 + i%3 }) + "2027-05-14 07:00,NaN,NaN\n"
	expectLast(t, table, settings{}, "!--label-column inverter --absent NaN")
	expectLast(t, table, settings{Options: Options{LabelColumns: []string{"inverter"}, Absent: []string{"NaN"}}}, "14T06:59 1.5")
}
