package mapping

import (
	"fmt"
	"testing"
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
