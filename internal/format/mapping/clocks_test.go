package mapping

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func given(columns ...string) settings { return settings{Options: Options{TimeColumns: columns}} }

func dropping(column string) settings {
	return settings{Options: Options{Labels: map[string]string{column: ""}}}
}

func inOslo(t *testing.T, s settings) settings {
	t.Helper()
	var err error
	if s.Zone, err = time.LoadLocation("Europe/Oslo"); err != nil {
		t.Fatal(err)
	}
	return s
}

func TestADaysOtherTimesMoveNoSample(t *testing.T) {
	for _, name := range []string{"peak_time", "runtime", "sunrise"} {
		table := func(main, midnight string) string {
			return fmt.Sprintf("%s,meter,%s,kw\n2027-05-14%s,a,17:15,1\n2027-05-14%[3]s,b,03:10,2", main, name, midnight)
		}
		for _, main := range []string{"timestamp", "date"} {
			for _, midnight := range []string{" 00:00:00+00:00", " 00:00:00+00", " 00:00:00 UTC", " 00:00:00.000000", " 12:00:00 AM"} {
				expectLast(t, table(main, midnight), settings{}, "14T00:00 2")
				expectLast(t, table(main, midnight), given(main), "14T00:00 2")
			}
			for _, midnight := range []string{"", " 00:00:00", "T00:00:00Z"} {
				expectLast(t, table(main, midnight), settings{}, "!--time-column "+main+" --time-column "+name+" if it is, or else --drop-label "+name)
				expectLast(t, table(main, midnight), given(main, name), "14T03:10 2")
				expectLast(t, table(main, midnight), dropping(name), "14T00:00 2")
			}
		}
	}
	expectLast(t, "day,max_at,kw\n2027-05-14 00:00:00+00:00,2027-05-14 17:13:00+00:00,1", settings{}, "!--time-column day")
	expectLast(t, file("Dato,Xy,kw|D,05:00,1|D,06:00,2"), settings{}, "14T06:00 2")
}

func TestAGivenTimeIsMovedByNoOtherColumn(t *testing.T) {
	expectLast(t, file("date,time,kw|D,05:00,1|D,06:00,2"), given("date"), "!--time-column date --time-column time")
	expectLast(t, file("date,hour,kw|D,5,1|D,6,2"), given("date"), "!--time-column date --time-column hour")
	expectLast(t, "date,time,kw\n2027-05-14 00:00:00+00:00,05:00,1", given("date"), "14T00:00 1")
	expectLast(t, file("time,run_date,kw|1970-01-01 06:00:00,D,1"), given("time"), "!add --time-column run_date if that has its dates, or else --drop-label run_date")
}

func TestALocalDateMayBeWrittenAsAnInstant(t *testing.T) {
	const table = "date,time,kw\n2027-05-13T22:00:00Z,10:00,1\n2027-05-13T22:00:00Z,22:00,1"
	expectLast(t, table, settings{}, "!--time-column date --time-column time and their zone with --tz")
	expectLast(t, table, inOslo(t, given("date", "time")), "14T20:00 1")
}

func TestAColumnThatRepeatsTheTimeOfDayIsNotAdded(t *testing.T) {
	for _, main := range []string{"timestamp", "Tidspunkt"} {
		for zone, want := range map[string]string{"+01:00": "14T04:00 2", "+00:00": "14T05:00 2", "Z": "14T05:00 2", "": "14T05:00 2"} {
			table := crowded(main+",time,kw", "2027-05-14 00:00:00"+zone+",00:00,1", "2027-05-14 05:00:00"+zone+",05:00,2")
			for _, s := range []settings{{}, given(main), given(main, "time")} {
				expectLast(t, table, s, want)
			}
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

func TestAPivotsEarliestDateMayComeLast(t *testing.T) {
	const header, newest = "date,06:00,12:00,18:00,00:00", "2027-05-15,5,6,7,4"
	expectLast(t, crowded(header, newest, "2027-05-14,1,2,3,"), settings{}, "!--day-start 00:00 if none does")
	expectLast(t, crowded(header, newest, "2027-05-14,1,2,3,", "2027-05-13,1,2,3,4"), settings{}, "14T00:00 4")
}
