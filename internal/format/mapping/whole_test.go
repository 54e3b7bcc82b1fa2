package mapping

import (
	"fmt"
	"strings"
	"testing"
)

func TestOnlyNumbersOfRowsAndHashesAreLeftOut(t *testing.T) {
	const id, hash = 1200012345678, 8815514374937151000
	table := func(header string, first func(i int) any) string {
		return lines(header, 90, func(i int) string {
			return fmt.Sprintf("%v,2027-05-14 06:%02d:%02d,%s1.5", first(i), i%30, i/30, strings.Repeat("f1,", strings.Count(header, ",")-2))
		})
	}
	for _, c := range []struct {
		header string
		first  func(i int) any
		want   string
	}{
		{"series_id,time,kw", func(i int) any { return id + i/30 }, "3 series"},
		{"series_id,time,kw", func(i int) any { return hash + i/30 }, "3 series"},
		{"series_id,time,feeder,kw", func(i int) any { return hash + i/30 }, "3 series"},
		{"series_id,time,feeder,kw", func(int) any { return -hash }, "1 series"},
		{",time,kw", func(i int) any { return id + i/30 }, "--label-column column1"},
		{",time,kw", func(i int) any { return 1 + i/30 }, "--label-column column1"},
		{"__index_level_0__,time,kw", func(i int) any { return 1001 + i/30 }, "--label-column __index_level_0__"},
		{"punkt,time,kw", func(i int) any { return id + i/30 }, "--label-column punkt"},
		{",time,kw", func(i int) any { return i }, "1 series"},
		{",time,kw", func(i int) any { return i * 37 % 90 * 5 }, "1 series"},
		{",time,kw", func(i int) any { return i % 3 }, "1 series"},
	} {
		samples, err := read(table(c.header, c.first), settings{})
		keys := make(map[string]bool)
		for _, sample := range samples {
			keys[field(0)(sample)] = true
		}
		if got := fmt.Sprint(len(keys), " series ", err); !strings.Contains(got, c.want) {
			t.Errorf("%s with %v gives %s; want %s", c.header, c.first(89), got, c.want)
		}
	}
	expectLast(t, file(",time,meter,kw|3,T1,a,1|3,T1,b,2|4,T2,a,3|4,T2,b,4"), settings{}, "14T07:00 4")
	expect(t, file("punkt,time,kw|1200023305967,T1,1.5"), settings{}, short, "!--label-column punkt")
	expectLast(t, long("site,series_id,time,value", "8815514374937151000,2027-03-02 CLOCK,1")+
		strings.Repeat("a", 80)+",8815514374937151001,2027-03-03,1", settings{}, "!--label-column series_id")
}

func TestAColumnOfNumbersIsNoLabelIfAnotherFitsBetter(t *testing.T) {
	text := lines("time,n,bay", 24, func(i int) string { return fmt.Sprintf("2027-05-14 %02d:00,%d,%d", i/2, i%6, i%2) })
	expect(t, text, settings{}, short, "!not clear")
}

func TestAMarkerThatIsANumberMatchesAnySpelling(t *testing.T) {
	for _, c := range [][2]string{{"-9999", "-9999.0"}, {"-9999", "-9999,00"}, {"-9999.0", "-9999"}, {"-999,9", "-999.90"}, {"1e30", "1E+30"}} {
		expect(t, file("time;kw|T1;"+c[1]+"|T2;2"), settings{Options: Options{Absent: c[:1]}}, short, "kw 14T07:00 2")
	}
}

func TestANamedColumnOverrulesTheJSON(t *testing.T) {
	const text = `labels;time;value;feeder|{"feeder":"f1"};T1;1;f7|{"feeder":" f2"};T1;2; f2|{"feeder":"f3"};T1;3;`
	expect(t, file(text), settings{Options: Options{LabelColumns: []string{"feeder"}}}, short,
		"feeder=f7 14T06:00 1|feeder= f2 14T06:00 2|feeder=f3 14T06:00 3")
}

func TestNoRowIsTakenForSomethingElse(t *testing.T) {
	const second, both = "time,kw,kvar|T2,2,|2027-05-15,3,|2027-05-16,4,", "kw 14T06:00 1|kw 14T07:00 2"
	for text, want := range map[string]string{
		"time,kw|T1,1|" + second:                                             "!line 3: a second table",
		"at,P|T1,1|T2,1|" + second:                                           "!line 4: a second table",
		"Dato,P|T1,1|T2,1|time,value|T1,1":                                   "!line 4: a second table",
		"Account,From,To|1234,2027-05-01,2027-05-31||time,kw|T1,1|T2,2":      both,
		"From,2027-05-01,Meter,12|To,2027-05-31,Sum,3|time,kw|T1,1|T2,2":     both,
		"Meter,Installed|12,2019-01-01|13,2019-01-01|time,kw|T1,1|T2,2":      both,
		"A,1234567890,B,5|C,1534567890,G,2|E,1634567890,F,5|time,value|T1,1": "value 14T06:00 1",
		"site,time,value|#group,T1,1|#default,T2,2":                          "site=#group 14T06:00 1|site=#default 14T07:00 2",
		`time,kw,note|T1,1,"|T2,2,|2027-05-15,3,"`:                           "!line 2: a quote is not closed",
		`year,month,kw,note|2027,1,1,"|2027,2,2,|2027,3,3,"`:                 "!line 2: a quote is not closed",
		`time,note,kw|T1,"see above,1|T2,5",2`:                               "!line 2: a quote is not closed",
		`time,kw,note|T1,1,"replaced, tested,|and sealed, by us"|T2,2,""`:    both,
	} {
		expect(t, file(text), settings{}, short, want)
	}
}
