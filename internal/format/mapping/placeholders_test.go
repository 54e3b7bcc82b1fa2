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
	for _, text := range []string{"time,kw|1970-01-01 06:15:00,1", "time,created,kw|1970-01-01 06:15:00,D,1"} {
		if got, err := read(file(text), settings{}); len(got) != 1 || !strings.Contains(got[0], "1970-01-01T06:15") {
			t.Errorf("%s gives %q, %v", text, got, err)
		}
	}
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
	expect(t, file("time,MS,kw|T1,1,1.5|T1,2,2.5|T2,1,3.5|T2,2,4.5"), settings{}, short,
		"MS=1,kw 14T06:00 1.5|MS=2,kw 14T06:00 2.5|MS=1,kw 14T07:00 3.5|MS=2,kw 14T07:00 4.5")
	expect(t, file("time,host,ms|T1,a,20|T1,b,30"), settings{}, short, "ms,host=a 14T06:00 20|ms,host=b 14T06:00 30")
}
