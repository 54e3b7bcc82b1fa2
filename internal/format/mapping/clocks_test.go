package mapping

import (
	"strings"
	"testing"
	"time"
)

func given(columns ...string) settings { return settings{Options: Options{TimeColumns: columns}} }

func inOslo(t *testing.T, s settings) settings {
	t.Helper()
	var err error
	if s.Zone, err = time.LoadLocation("Europe/Oslo"); err != nil {
		t.Fatal(err)
	}
	return s
}

func TestALocalDateMayBeWrittenAsAnInstant(t *testing.T) {
	const table = "date,time,kw\n2027-05-13T22:00:00Z,10:00,1\n2027-05-13T22:00:00Z,22:00,1"
	expectLast(t, table, settings{}, "!--time-column date --time-column time]")
	expectLast(t, table, inOslo(t, given("date", "time")), "14T20:00 1")
}

func TestAColumnThatRepeatsTheTimeOfDayIsNotAdded(t *testing.T) {
	for _, main := range []string{"timestamp", "Tidspunkt"} {
		for zone, want := range map[string]string{"+01:00": "14T04:00 2", "+00:00": "14T05:00 2", "Z": "14T05:00 2", "": "14T05:00 2"} {
			table := crowded(main+",time,kw", "2027-05-14 00:00:00"+zone+",00:00,1", "2027-05-14 05:00:00"+zone+",05:00,2")
			expectLast(t, table, given(main, "time"), want)
		}
	}
	expectLast(t, "timestamp,time,kw\n2027-05-14 05:00:00+01:00,06:00,1", given("timestamp", "time"), "!--drop-label time")
	expectLast(t, "timestamp,time,kw\n2027-05-14T00:00:00Z,02:00,1", settings{}, "!--drop-label time")
}

func TestADateInUTCDoesNotOverruleTheZoneOfItsTimes(t *testing.T) {
	for _, day := range []string{"2027-05-14 00:00:00+00:00", "2027-05-14 00:00:00 UTC", "2027-05-14T00:00:00Z"} {
		table := "date,time,kw\n" + day + ",10:00,1"
		expectLast(t, table, inOslo(t, settings{}), "!--time-column date --time-column time")
		expectLast(t, table, inOslo(t, given("date", "time")), "14T08:00 1")
		expectLast(t, table, given("date", "time"), "14T10:00 1")

		table = "date,00:00,06:00,12:00,18:00\n" + day + ",1,2,3,4"
		expectLast(t, table, inOslo(t, settings{}), "!--time-column date")
		expectLast(t, table, inOslo(t, given("date")), "14T16:00 4")

		table = "date,period,kw\n" + day + ",10,1\n" + day + ",11,2"
		unnamed, named := inOslo(t, settings{}), inOslo(t, given("date", "period"))
		unnamed.Period, named.Period = time.Hour, time.Hour
		expectLast(t, table, unnamed, "!--time-column date --time-column period")
		expectLast(t, table, named, "14T08:00 2")
	}
}

func TestPeriodsTakeAnyNameOfTheirZone(t *testing.T) {
	s := inOslo(t, settings{})
	s.Period = time.Hour
	for zone, want := range map[string]string{
		"timezone CET": "14T08:00 2", "timezone CET/CEST": "14T08:00 2", "utc_offset 2": "14T08:00 2",
		"timezone EST": "!--drop-label timezone", "utc_offset 5": "!--drop-label utc_offset",
	} {
		name, text, _ := strings.Cut(zone, " ")
		expectLast(t, file("date,period,"+name+",kw|D,10,"+text+",1|D,11,"+text+",2"), s, want)
	}
}

func TestTimesOfDayCountFromLocalMidnights(t *testing.T) {
	// These are Oslo's on either side of a change of the clocks.
	for _, days := range [][2]string{
		{"2027-03-27T00:00:00+01:00", "2027-05-14T00:00:00+02:00"},
		{"2027-03-26T23:00:00Z", "2027-05-13T22:00:00Z"},
		{"1806102000", "1810245600"},
	} {
		table := func(names, cells string) string {
			return "date," + names + "\n" + days[0] + "," + cells + "\n" + days[1] + "," + cells
		}
		columns := table("00:00,06:00,12:00,18:00", "5,6,7,8")
		expectLast(t, columns, inOslo(t, settings{}), "![--time-column date] [--value-column 00:00")
		expectLast(t, columns, given("date"), "!give --tz the zone")
		expectLast(t, columns, inOslo(t, given("date")), "14T16:00 8")
		for name, cell := range map[string]string{"time": "07:00", "hour": "7", "HE": "7.0", "SP": "7", "hhmm": "0700"} {
			expectLast(t, table(name+",kw", cell+",2"), inOslo(t, settings{}), "![--time-column date --time-column "+name+"]")
			expectLast(t, table(name+",kw", cell+",2"), inOslo(t, given("date", name)), "14T05:00 2")
		}
	}
}
