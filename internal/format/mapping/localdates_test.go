package mapping

import (
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

// Oslo's midnights on either side of a change of the clocks.
var localMidnights = [][2]string{
	{"2027-03-27T00:00:00+01:00", "2027-05-14T00:00:00+02:00"},
	{"2027-03-26T23:00:00Z", "2027-05-13T22:00:00Z"},
	{"1806102000", "1810245600"},
}

func TestColumnsOfHoursBesideLocalMidnightsAreNoSeries(t *testing.T) {
	for _, days := range localMidnights {
		table := fmt.Sprintf("date,00:00,06:00,12:00,18:00\n%s,1,2,3,4\n%s,5,6,7,8", days[0], days[1])
		for _, s := range []settings{{}, given("date"), inOslo(t, settings{})} {
			expectLast(t, table, s, "!give --time-column date and with --tz")
		}
		expectLast(t, table, inOslo(t, given("date")), "14T16:00 8")
		expectLast(t, table, settings{Options: Options{ValueColumns: []string{"00:00", "06:00", "12:00", "18:00"}}}, "13T22:00 8")
	}
	const later = "2027-05-14T05:00:00+02:00,1,2"
	expectLast(t, crowded("date,06:00,18:00", "2027-05-14T00:00:00+02:00,1,2", later), inOslo(t, given("date")), "!has a time of day")
}

func TestATimeOfDayBesideLocalMidnightsIsNotLeftOut(t *testing.T) {
	for _, days := range localMidnights {
		table := func(header, clock string) string {
			return fmt.Sprintf("%s,kw\n%s,%s,1\n%s,%[3]s,2", header, days[0], clock, days[1])
		}
		expectLast(t, table("date,time", "07:00"), settings{}, "!--time-column date --time-column time")
		expectLast(t, table("date,time", "07:00"), inOslo(t, given("date", "time")), "14T05:00 2")
		expectLast(t, table("date,time", "07:00"), dropping("time"), "13T22:00 2")
		for header, clock := range map[string]string{"date,time": "00:00", "date,peak_time": "07:00", "timestamp,time": "07:00"} {
			expectLast(t, table(header, clock), settings{}, "13T22:00 2")
		}
	}
	expectLast(t, "date,time,kw\n2027-05-14T06:00:00Z,06:00,1", settings{}, "14T06:00 1")
	expectLast(t, "date,time,kw\n2027-05-14T06:00:00Z,08:00,1", inOslo(t, settings{}), "14T06:00 1")
}

// twoDays returns a table with a row for each of two days and each number from first to last.
func twoDays(header string, days [2]string, first, last int) string {
	table, n := header+",kw", last-first+1
	for i := range 2 * n {
		table += fmt.Sprintf("\n%s,%d,%d.5", days[i/n], first+i%n, i)
	}
	return table
}

func TestHoursOrPeriodsBesideLocalMidnightsAreNoLabel(t *testing.T) {
	for _, days := range localMidnights {
		for name, numbers := range map[string][2]int{
			"settlement_period": {15, 18}, "period": {1, 46}, "position": {1, 96}, "hh": {1, 48}, "time": {1430, 1435},
			"hour_ending": {1, 24}, "Stunde": {0, 23}, "hr": {6, 9}, "hour": {7, 7},
		} {
			table := twoDays("date,"+name, days, numbers[0], numbers[1])
			for _, s := range []settings{{}, inOslo(t, settings{})} {
				expectLast(t, table, s, "!--time-column date --time-column "+name)
			}
		}
		expectLast(t, twoDays("date,HE", days, 1, 24), given("date"), "!--time-column date --time-column HE")
		expectLast(t, twoDays("timestamp,HE", days, 1, 24), settings{}, "!--time-column timestamp --time-column HE")
		expectLast(t, twoDays("date,HE", days, 1, 24), inOslo(t, given("date", "HE")), "14T22:00 47.5")
		periods := inOslo(t, given("date", "block"))
		periods.Period = 30 * time.Minute
		expectLast(t, twoDays("date,block", days, 1, 48), periods, "14T21:30 95.5")

		for header, cells := range map[string][2]string{"hour": {"7.0", "8.0"}, "ptu": {"37", "38"}} {
			expectLast(t, fmt.Sprintf("date,%s,kw\n%s,%s,1\n%s,%s,2", header, days[0], cells[0], days[1], cells[1]), settings{}, "!--time-column "+header)
		}
		ranges := fmt.Sprintf("date,interval,kw\n%s,00:00-00:30,1\n%[1]s,00:30-01:00,2", days[0])
		expectLast(t, ranges, settings{}, "!--time-column date --time-column interval")
	}
}

func TestOtherNumbersBesideLocalMidnightsNeedNoFlag(t *testing.T) {
	for _, days := range localMidnights {
		for name, numbers := range map[string][2]int{
			"meter": {1, 24}, "inverter": {1, 48}, "pump": {1, 30}, "well": {1, 24}, "lclid": {1, 50}, "period": {1, 3}, "slot": {1, 8},
			"hour": {0, 0}, "hour_ending": {1, 1}, "settlement_period": {1, 1}, "hr": {62, 62},
		} {
			if _, err := read(twoDays("date,"+name, days, numbers[0], numbers[1]), settings{}); err != nil {
				t.Errorf("%s beside %s: %v", name, days[0], err)
			}
		}
	}
	expectLast(t, "date,isp,kw\n2027-05-13T22:00:00Z,280.5,1\n2027-05-14T22:00:00Z,291.5,2", settings{}, "14T22:00 2")
	expectLast(t, "date,hour,kw\n2027-05-14T06:30:00Z,6,1", settings{}, "14T06:30 1")
	expectLast(t, "date,hour,kw\n2027-05-14T06:00:00Z,8,1", inOslo(t, settings{}), "14T06:00 1")
}

func TestTheQuestionAboutPeriodsKeepsTheOtherColumns(t *testing.T) {
	const day = "2027-05-%02d 00:00:00+02:00"
	periods := lines("date,site,consumption,period", 30*24, func(i int) string {
		return fmt.Sprintf(day+",north,%d,%d", 1+i/24, 100+i*i%97, 1+i%24)
	})
	expectLast(t, periods, settings{}, "!labels:    --label-column site --label-column period\n")
	runs := lines("date,km,time", 28, func(i int) string { return fmt.Sprintf(day+",5.5,%d", 1+i, 10+i%9) })
	expectLast(t, runs, settings{}, "!--value-column km --value-column time")
}

func TestWholeReadingsDoNotStandInForPeriods(t *testing.T) {
	const day = "2027-05-%02d 00:00:00+02:00"
	for _, name := range []string{"period", "hour_ending"} {
		for _, wells := range []int{1, 3} {
			table := lines("timestamp,consumption,well,"+name, 20*24*wells, func(i int) string {
				return fmt.Sprintf(day+",%d,%d,%d", 1+i/wells/24, 50+i*7%101, 1+i%wells, 1+i/wells%24)
			})
			expectLast(t, table, settings{}, "!--time-column timestamp --time-column "+name)
		}
	}
	pulses := lines("timestamp,athlete,hr", 60, func(i int) string { return fmt.Sprintf(day+",%d,%d", 1+i/3, 1+i%3, 60+i*i%7) })
	expectLast(t, pulses, settings{}, "19T22:00 62")
}

// fleet returns a day's table whose first rows have only the first few numbers.
func fleet(name string, numbers int) string {
	const meters = 500
	return lines("date,"+name+",meter,kwh", numbers*meters, func(i int) string {
		return fmt.Sprintf("2027-05-14 00:00:00+02:00,%d,m%0500d,1.5", 1+i/meters, i%meters)
	})
}

func TestPeriodsOfAFleetThatFillsTheFirstRowsAreNoLabel(t *testing.T) {
	expectLast(t, fleet("period", 24), settings{}, "!--time-column date --time-column period")
	expectLast(t, fleet("period", 16), settings{}, "13T22:00 1.5")
	expectLast(t, fleet("period", 24)+"2027-05-14 00:15:00+02:00,1,m,2.5\n", settings{}, "13T22:15 2.5")
	expectLast(t, fleet("block", 24), inOslo(t, given("date", "block")), "14T22:00 1.5")
}

// daily returns a table with a row for each of 20 local midnights and each of some numbered things.
func daily(header string, things int, reading func(row int) string) string {
	return lines(header, 20*things, func(i int) string {
		return fmt.Sprintf("2027-05-%02d 00:00:00+02:00,%d,%s", 1+i/things, 1+i%things, reading(i))
	})
}

func TestDailyReadingsOfNumberedThingsNeedNoFlag(t *testing.T) {
	for header, reading := range map[string]func(i int) string{
		"date,athlete,hr":        func(i int) string { return fmt.Sprint(50 + i%30) },
		"date,runner,time":       func(i int) string { return fmt.Sprint(900 + 51*i) },
		"date,well,he":           func(i int) string { return fmt.Sprintf("1.%02d", 30+i) },
		"date,pump,kw,interval":  func(i int) string { return fmt.Sprint("1.5,", 200+40*i) },
		"timestamp,well,soc":     func(i int) string { return fmt.Sprint(1 + 99*(i%30)/29) },
		"timestamp,worker,kw,hr": func(i int) string { return fmt.Sprint("1.5,", 4+i%7) },
	} {
		if _, err := read(daily(header, 3, reading), settings{}); err != nil {
			t.Errorf("%s: %v", header, err)
		}
	}
	expectLast(t, fleet("district", 25), settings{}, "13T22:00 1.5")
}

// Cell for cell, such a column may be ids.
func TestPeriodsThatNoNameShowsAreNoLabel(t *testing.T) {
	for name, table := range map[string]string{
		"an unknown name":       twoDays("date,SP", localMidnights[0], 1, 48),
		"a large fleet's slots": fleet("slot", 24),
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "saved at midnight", func(t *testing.T) {
				if _, err := read(table, settings{}); err == nil {
					t.Error("all periods are saved at midnight")
				}
			})
		})
	}
}

// Cell for cell, such a column may be hours or periods.
func TestNumbersThatLookLikeHoursOrPeriodsNeedNoFlag(t *testing.T) {
	for name, table := range map[string]string{
		"hours of work":  daily("date,worker,hr", 3, func(i int) string { return fmt.Sprint(4 + i%7) }),
		"a rack's slots": daily("date,slot,kw", 20, func(int) string { return "1.5" }),
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "as the hour or period", func(t *testing.T) {
				if _, err := read(table, settings{}); err != nil {
					t.Error(err)
				}
			})
		})
	}
}
