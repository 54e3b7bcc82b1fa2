package mapping

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"
)

// A slotColumn has, as its reading, the minute of the day that its name stands for.
type slotColumn struct {
	name   string
	minute int
}

func slotColumns(from, to, step int, name func(minute int) string) (columns []slotColumn) {
	for minute := from; minute <= to; minute += step {
		columns = append(columns, slotColumn{name(minute), minute})
	}
	return columns
}

func asClock(format string) func(int) string {
	return func(minute int) string { return fmt.Sprintf(format, minute/60, minute%60) }
}

// readSlots reads a row of the columns, and returns an error unless all readings are at their minutes in one series.
func readSlots(t *testing.T, columns []slotColumn, o Options) error {
	t.Helper()
	header, row := "date", "2027-05-14"
	for _, c := range columns {
		header, row = header+";"+c.name, fmt.Sprint(row, ";", c.minute)
	}
	samples, err := read(header+"\n"+row, settings{Options: o})
	if err == nil && len(samples) != len(columns) {
		t.Errorf("%s gives %d samples", header, len(samples))
	}
	for _, sample := range samples {
		words := strings.Fields(sample)
		minute, _ := strconv.Atoi(words[2])
		if words[0] != `{__name__="value"}` || words[1] != time.Date(2027, 5, 14, 0, minute, 0, 0, time.UTC).Format(time.RFC3339) {
			t.Errorf("%s gives %s", header, sample)
			break
		}
	}
	return err
}

func TestAColumnsNameGivesItsTimeWhereverItStands(t *testing.T) {
	period := func(format string, first int) func(int) string {
		return func(minute int) string { return fmt.Sprintf(format, minute/30+first) }
	}
	twelveHours := func(minute int) string { return time.Unix(int64(60*minute), 0).UTC().Format("3:04 PM") }
	halfHours := Options{Period: 30 * time.Minute}
	random := rand.New(rand.NewPCG(1, 2))
	for _, c := range []struct {
		columns []slotColumn
		Options
	}{
		{slotColumns(0, 1410, 30, period("%d", 1)), halfHours},
		{slotColumns(0, 1410, 30, period("hh_%d", 0)), halfHours},
		{slotColumns(0, 1410, 30, period("kWh_%d", 1)), halfHours},
		{slotColumns(0, 1410, 30, strconv.Itoa), halfHours},
		{slotColumns(0, 1410, 30, func(minute int) string { return asClock("%02d%02d")(minute + 30) }), halfHours},
		{slotColumns(60, 1440, 60, asClock("%02d%02d")), Options{}},
		{slotColumns(30, 1440, 30, asClock("%02d.%02d")), Options{}},
		{slotColumns(30, 1440, 30, asClock("[%02d:%02d]")), Options{}},
		{slotColumns(0, 1410, 30, asClock("kWh %d:%02d")), Options{}},
		{slotColumns(0, 1410, 30, func(minute int) string { return asClock("%02d%02d-")(minute) + asClock("%02d%02d")(minute+30) }), Options{}},
		{slotColumns(0, 1380, 60, twelveHours), Options{}},
		{slotColumns(60, 1440, 60, func(minute int) string { return fmt.Sprint("HE", minute/60) }), Options{}},
	} {
		byName := slices.SortedFunc(slices.Values(c.columns), func(a, b slotColumn) int { return strings.Compare(a.name, b.name) })
		falling := slices.Clone(c.columns)
		slices.Reverse(falling)
		for _, columns := range [][]slotColumn{c.columns, byName, falling, slices.Delete(slices.Clone(c.columns), 4, 5)} {
			o := c.Options
			if o.Period == 0 && !slices.IsSortedFunc(columns, func(a, b slotColumn) int { return a.minute - b.minute }) {
				o.DayStart = new(time.Duration)
			}
			if err := readSlots(t, columns, o); err != nil {
				t.Errorf("%v: %v", columns, err)
			}
		}
		for range 10 {
			random.Shuffle(len(c.columns), func(i, j int) { c.columns[i], c.columns[j] = c.columns[j], c.columns[i] })
			if err := readSlots(t, c.columns, c.Options); err != nil && !strings.Contains(err.Error(), "--day-start") {
				t.Errorf("%v: %v", c.columns, err)
			}
		}
	}
}

func TestARowRunsPastMidnightOnlyIfTheFlagSaysSo(t *testing.T) {
	wrapped := func(minute int) string { return asClock("%02d:%02d")(minute % dayMinutes) }
	gasDay, hourEnding := slotColumns(360, 1740, 60, wrapped), slotColumns(60, 1440, 60, wrapped)
	for start, columns := range map[time.Duration][]slotColumn{6 * time.Hour: gasDay, time.Hour: hourEnding} {
		if readSlots(t, columns, Options{}) == nil {
			t.Errorf("%v raise no doubt", columns)
		}
		if err := readSlots(t, columns, Options{DayStart: &start}); err != nil {
			t.Error(err)
		}
	}
	slices.Reverse(hourEnding)
	if err := readSlots(t, hourEnding, Options{}); err == nil {
		t.Error("00:00 before 23:00, 22:00 and so on raises no doubt")
	}
	if err := readSlots(t, hourEnding, Options{DayStart: new(time.Hour)}); err != nil {
		t.Error(err)
	}
	expect(t, file("date,12:00,18:00,00:00,06:00|D,1,2,0,0"), settings{}, short, "!--day-start 12:00")
	const pivot = "date,06:00,12:00,18:00,00:00|D,1,2,3,|2027-05-15,5,6,7,4"
	expect(t, file(pivot), settings{}, short, "![--day-start 06:00] [--day-start 00:00]")
	expectLast(t, file(pivot), settings{Options: Options{DayStart: new(time.Duration)}}, "15T00:00 4")
}

func TestOtherNumberedColumnsAreSeriesOrRaiseADoubt(t *testing.T) {
	for _, c := range []struct {
		format   string
		from, to int
		period   time.Duration
		want     string
	}{
		{"%d", 1001, 1024, 0, "14T00:00 1"},
		{"%d", 1001, 1048, 0, "14T00:00 1"},
		{"meter_%d", 1, 48, 0, "14T00:00 1"},
		{"MT_%03d", 1, 96, 0, "![--period 15m] [--value-column MT_001"},
		{"1-%d", 1, 24, 0, "14T00:00 1"},
		{"H%d", 1, 20, 0, "14T00:00 1"},
		{"%d00", 1, 15, 0, "14T00:00 1"},
		{"m%d_kwh", 1, 24, 0, "![--period 60m]"},
		{"%d", 1, 12, 0, "14T00:00 1"},
		{"%d", 1001, 1048, 30 * time.Minute, "!no period of 30m"},
		{"%d", 1, 47, 0, "!--period 30m"},
		{"kWh_%d", 1, 48, 0, "!--period 30m"},
		{"Verbrauch %d", 1, 96, 0, "!--period 15m"},
		{"%d.5", 0, 23, 0, "!written like 00:30"},
		{"kwh %[1]d:00,kvarh %[1]d:00", 0, 23, 0, "!two sets"},
	} {
		header := "date"
		for n := c.from; n <= c.to; n++ {
			header += "," + fmt.Sprintf(c.format, n)
		}
		row := "2027-05-14" + strings.Repeat(",1.0", strings.Count(header, ","))
		expectLast(t, header+"\n"+row, settings{Options: Options{Period: c.period}}, c.want)
	}
}
