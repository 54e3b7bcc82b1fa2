package mapping

import (
	"strings"
	"testing"
)

func TestAPlaceholderDayGivesWayToTheDates(t *testing.T) {
	for _, day := range []string{"1899-12-30 ", "1900-01-01T", "1970-01-01 ", "12/30/1899 ", "30.12.1899 ", "1/1/1900 "} {
		for _, text := range []string{
			"date,time,kw|D,@06:15:00,1|D,@06:30:00,2", "Zeit,Datum,kw|@06:15:00,D,1|@06:30:00,D,2",
			"year,month,day,time,kw|2027,5,14,@06:15:00,1|2027,5,14,@06:30:00,2",
		} {
			expect(t, strings.ReplaceAll(file(text), "@", day), settings{}, short, "kw 14T06:15 1|kw 14T06:30 2")
		}
	}
	expect(t, file("date,time,kw|D,1899-12-30,1|D,1899-12-30 06:15:00,2"), settings{}, short, "kw 14T00:00 1|kw 14T06:15 2")
	expectLast(t, file("time,kw|1970-01-01 06:15:00,1"), settings{}, "1970-01-01T06:15 1")
	expectLast(t, file("time,created,kw|1970-01-01 06:15:00,D,1"), settings{}, "![--time-column created --time-column time]")
}

func TestMillisecondsAreAPartOfTheTimeOrAskedAbout(t *testing.T) {
	table := func(name string) string {
		return file("time," + name + ",hz|2027-05-14 06:00:00,000,1.5|2027-05-14 06:00:00,500,2.5|" +
			"2027-05-14 06:00:01,000,3.5|2027-05-14 06:00:01.500,500,4.5")
	}
	for name, given := range map[string][]string{"millisecond": nil, "Millitm": nil, "ms": {"time", "ms"}} {
		got, err := read(table(name), settings{Options: Options{TimeColumns: given}})
		times := strings.Join(got, "|")
		if len(got) != 4 || !strings.Contains(times, `{__name__="hz"} 2027-05-14T06:00:00.5Z 2.5`) || !strings.Contains(times, "01.5Z 4.5") {
			t.Errorf("%s gives %s, %v", name, times, err)
		}
	}
	expectLast(t, table("ms"), settings{}, "!--time-column time --time-column ms")
	expectLast(t, file("time,millisecond,hz|2027-05-14 06:00:00.250,500,1"), settings{}, "!other milliseconds")
	expect(t, file("time,host,ms|T1,a,20|T1,b,30"), settings{}, short, "ms,host=a 14T06:00 20|ms,host=b 14T06:00 30")
}

func TestADatesMidnightMayHaveAnySpelling(t *testing.T) {
	for _, cells := range []string{
		"5/14/2027 0:00:00,12/30/1899 6:15:00", "5/14/2027 12:00:00 AM,12/30/1899 6:15:00 AM", "5/14/2027 0:00:00,6:15:00",
		"2027-05-14 00:00:00.0,1970-01-01 06:15:00.0", "2027-05-14 00:00:00.0000000,1900-01-01 06:15:00.0000000",
		"2027-05-14T00:00:00+00:00,1970-01-01T06:15:00+00:00",
	} {
		expectLast(t, "Date,Time,kw\n"+cells+",1", settings{}, "14T06:15 1")
	}
	// The clocks may change during the day.
	const inOslo = "Date,Time,kw\n2027-05-14T00:00:00+02:00,08:15,1"
	expectLast(t, inOslo, settings{}, "!--time-column Date --time-column Time")
	expectLast(t, inOslo, settings{Options: Options{TimeColumns: []string{"Date", "Time"}}}, "14T06:15 1")
	expectLast(t, crowded("Date,Time,kw", "2027-05-14,1900-01-01 00:00:00,1", "2027-05-14,1900-01-01 06:15:00,1"), settings{}, "14T06:15 1")
}

func TestOnlyItsNameMakesATimeOnAPlaceholderTheTimeOfDay(t *testing.T) {
	for _, name := range []string{"last_reset", "runtime", "run_time", "lastAlarmTime"} {
		table := file("date," + name + ",kw|D,1970-01-01 01:00:00,1|D,1970-01-01 06:15:00,1")
		expectLast(t, table, settings{}, "!--time-column date --time-column "+name)
		expectLast(t, table, settings{Options: Options{TimeColumns: []string{"date", name}}}, "14T06:15 1")
		table = file("date,hour," + name + ",kw|D,5,1970-01-01 01:00:00,1")
		expectLast(t, table, given("date", "hour"), "14T05:00 1")
		expectLast(t, table, settings{}, "14T05:00 1")
	}
	for _, name := range []string{"Uhrzeit", "start_time", "ReadingTime", "Time of day", "Time (UTC)"} {
		expectLast(t, file("date,"+name+",kw|D,1899-12-30 06:15:00,1"), settings{}, "14T06:15 1")
	}
}

func TestTheDayAfterAPlaceholderIsOnlyItsEnd(t *testing.T) {
	for day, next := range map[string]string{
		"1899-12-30": "1899-12-31", "12/31/1899": "1/1/1900", "1900-01-01": "1900-01-02", "01.01.1970": "02.01.1970",
	} {
		table := func(end string) string { return file("date,time,kw|D," + day + " 12:00:00,1|D," + next + end + ",2") }
		expectLast(t, table(" 00:00:00"), settings{}, "15T00:00 2")
		expectLast(t, table(""), settings{}, "15T00:00 2")
		expectLast(t, table(" 01:00:00"), settings{}, "!time of day")
	}
}
