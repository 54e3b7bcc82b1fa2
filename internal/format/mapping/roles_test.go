package mapping

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// short writes `{__name__="kw",meter="a"} 2027-05-14T06:00:00Z 1` as "kw,meter=a 14T06:00 1".
var short = strings.NewReplacer(`{`, "", `}`, "", `"`, "", "__name__=", "", "2027-05-", "", ":00Z", "").Replace

// file takes bars for line feeds, and writes out the date D and the times T1 and T2.
var file = strings.NewReplacer("|", "\n", "T1", "2027-05-14T06:00:00Z", "T2", "2027-05-14T07:00:00Z", "D,", "2027-05-14,").Replace

func TestRoles(t *testing.T) {
	values := func(names ...string) Options { return Options{ValueColumns: names} }
	const first, second = " 14T06:00 ", " 14T07:00 "
	for _, c := range []struct {
		text string
		Options
		want string
	}{
		{"timestamp,value|T1,1", Options{}, "value" + first + "1"},
		{"at,meter,kw,amps|T1,7,1.5,3|T2,7,,4", Options{},
			"kw,meter=7" + first + "1.5|amps,meter=7" + first + "3|amps,meter=7" + second + "4"},
		{"time,kw,amps|T1,1.5,3", Options{Labels: map[string]string{"__name__": "grid"}},
			"grid,column=kw" + first + "1.5|grid,column=amps" + first + "3"},
		{"time,__name__,kw|T1,grid,1.5", values("kw"), "grid" + first + "1.5"},
		{"time,kw,pf|T1,1,0.9|T2,2,0.8", values("kw"), "kw" + first + "1|kw" + second + "2"},
		{"time,kw,pf|T1,1,0.9", values("kvar"), `!--value-column "kvar": the columns are "time", "kw", "pf"`},
		{"time,site,note,kw|T1,a,x,1", Options{LabelColumns: []string{"site"}}, "kw,site=a" + first + "1"},

		// Numbers are labels only if their name shows it.
		{"time,value,pf|T1,1,0.9|T2,2,0.8", Options{}, "!--value-column value --value-column pf"},
		{"time,value,trips|T1,1,3|T2,2,4", Options{}, "!--drop-label trips"},
		{"time,kw,amps|T1,1.5,3|T2,2.5,fault", Options{}, "!--absent fault"},
		{"time,kw|T1,-9999|T2,2", Options{Absent: []string{"-9999"}}, "kw" + second + "2"},

		// What programs add.
		{",time,kw|0,T1,1", Options{}, "kw" + first + "1"},
		{",kw|T1,1", Options{}, "kw" + first + "1"},
		{"time,kw,Notes|T1,1", Options{}, "kw" + first + "1"},
		{"time,kw,pf|T1,1", Options{}, "!the row has 2 cells"},
		{"time,kw,|T1,1,5", Options{}, "!--drop-label column3"},
		{"series_id,time,value|a,T1,1", Options{}, "series_id=a" + first + "1"},
		{`meter,time,value|="007",T1,1`, Options{}, "meter=007" + first + "1"},
		{"time,kw,kw|T1,1,2", Options{}, "kw" + first + "1|kw.1" + first + "2"},
		{"time,eur,eur,kw|T1,1,1,2", Options{Labels: map[string]string{"eur": ""}}, "kw" + first + "2"},
		{"#datatype,a,b,c,d,e|,table,_start,_time,_value,_field|,0,T1,T1,1,p||#datatype,a,b,c,d,e|,table,_start,_time,_value,_field|,1,T1,T2,2,q",
			Options{}, "_field=p" + first + "1|_field=q" + second + "2"},
		{"Exported,2027-06-01|Meter,12||Zeit,P|,kW|T1,1|T2,2|Sum,3", Options{SkipUntimed: true}, "P" + first + "1|P" + second + "2"},
		{"time,kw|T1,1|time,volts|T2,230", Options{SkipUntimed: true}, "!a second table"},
		{"time,MADRID|T1,1", Options{}, "MADRID" + first + "1"},
		{"time,kw|T1,1|Sum,1", Options{}, "!--skip-untimed"},

		// Times in several columns.
		{"Dato,Kl,kw|D,06:00,1|D,24:00,2", Options{}, "kw" + first + "1|kw 15T00:00 2"},
		{"date,start,end,kw|D,06:00,06:15,1", Options{}, "kw" + first + "1"},
		{"date,time,kw|D,06:00-07:00,1", Options{}, "kw" + first + "1"},
		{"date,time,kw|D,15,1|D,2315,2", Options{}, "kw 14T00:15 1|kw 14T23:15 2"},
		{"date,hour,kw|D,6,1", Options{}, "kw" + first + "1"},
		{"date,n,kw|D,6,1", Options{TimeColumns: []string{"date", "n"}}, "kw" + first + "1"},
		{"date,period,kw|D,13,1|D,15,2", Options{}, "!--period"},
		{"date,period,kw|D,13,1|D,15,2", Options{Period: 30 * time.Minute}, "kw" + first + "1|kw" + second + "2"},
		{"date,period,kw|D,1,1|D,49,2", Options{Period: 30 * time.Minute}, "!no period 49"},
		{"Year,Month,Day,Hour,Minute,kw|2027,5,14,6,30,1", Options{}, "kw 14T06:30 1"},
		{"time,offset,kw|2027-05-14 08:00,+02:00,1", Options{}, "kw" + first + "1"},
		{"time,Time Zone,kw|2027-05-14 02:00,EDT,1", zone(t, "America/New_York"), "kw" + first + "1"},
		{"time,tz,kw|2027-05-14 02:00,EDT,1", Options{}, "!--tz America/New_York"},
		{"local,time_utc,kw|2027-05-14 08:00,2027-05-14 06:00,1", zone(t, "Europe/Oslo"), "kw" + first + "1"},
		{"time,kw,hz|T1,1,2|T2", Options{}, "kw" + first + "1|hz" + first + "2"},
		{"From date,From time,To date,To time,kw|D,05:00,D,06:00,1", Options{TimeColumns: []string{"To date", "To time"}}, "kw" + first + "1"},
		{"from,to,kw|T1,T2,1", Options{}, "kw" + first + "1"},
		{"issued,valid,kw|T1,T2,1", Options{}, "!--time-column issued"},
	} {
		expect(t, file(c.text), settings{Options: c.Options}, short, c.want)
	}
}

func TestAnIDThatBecameAFloatIsNoReading(t *testing.T) {
	for text, want := range map[string]string{
		"meter_id,time,kw|100234.0,T1,1.5|100235.0,T2,2.5":   "!--label-column meter_id",
		"punkt;time;kw|9,9E+17;T1;1,5|9,9E+17;T2;2,5":        "!--label-column punkt",
		"punkt;time;kw|990.000.000.000.000.001;T1;1,5":       "!--label-column punkt",
		"punkt,time,kw|NaN,T1,1.5|990000000000000001,T2,2.5": "!--label-column punkt",
		"meter,time|100.0,T1|100.5,T2":                       "meter 14T06:00 100|meter 14T07:00 100.5",
		"time,count|T1,100.0":                                "count 14T06:00 100",
	} {
		expect(t, file(text), settings{}, short, want)
	}
}

func TestAnySpaceInATimeIsASpace(t *testing.T) {
	for _, space := range []string{"\u00a0", "\u202f", "\u2009", "\u3000"} {
		for _, text := range []string{
			"period,kw|2027-05-14 06:00:00_ to 2027-05-14 06:15:00,1",
			"period,kw|2027-05-14_06:00_-_2027-05-14_06:15,1",
			"at,kw|14_May_2027_6:00_AM,1",
			"date,start,kw|D,06:00_to_06:15,1",
		} {
			expect(t, file(strings.ReplaceAll(text, "_", space)), settings{}, short, "kw 14T06:00 1")
		}
	}
}

func TestNumberedColumnsAreThePeriodsOfADay(t *testing.T) {
	header, row := "date", "2027-05-14"
	for n := 1; n <= 288; n++ {
		header, row = fmt.Sprint(header, ",", n), fmt.Sprint(row, ",", n)
	}
	expect(t, header+"\n"+row, settings{}, short, "!--period 5m")
	samples, err := read(header+"\n"+row, settings{Options: Options{Period: 5 * time.Minute}})
	if err != nil || len(samples) != 288 || short(samples[287]) != "value 14T23:55 288" {
		t.Errorf("got %q, %v", samples, err)
	}
}

// long returns more rows than the Reader holds at once, a second apart.
func long(header, row string) string {
	var text strings.Builder
	text.WriteString(header + "\n")
	for i := range 60_000 {
		fmt.Fprintf(&text, "%s,%s\n", strings.Repeat("a", 80), strings.ReplaceAll(row, "CLOCK", time.Unix(int64(i), 0).UTC().Format(time.TimeOnly)))
	}
	return text.String()
}

func TestTheLastRowSettlesTheFirst(t *testing.T) {
	text := long("site,time,value", `02/03/2027 CLOCK,"1,250"`) + `a,13/03/2027 00:00,"2,5"`
	samples, err := read(text, settings{})
	if err != nil || len(samples) != 60_001 || !strings.HasSuffix(samples[0], " 2027-03-02T00:00:00Z 1.25") {
		t.Errorf("%d samples, beginning with %.1q: %v", len(samples), samples[:min(len(samples), 1)], err)
	}
	expect(t, text, settings{isPipe: true}, short, "!--date-order")
}

func TestLateRowsCanNotChangeTheMeaningOfAFile(t *testing.T) {
	iso := settings{}
	expect(t, long("site,time,value", "2027-03-02 CLOCK,1.5")+`a,2027-03-03,"2,5"`, iso, short, "!line 60002 (data row 60001)")
	expect(t, long("site,time,value,x", "2027-03-02 CLOCK,1,5")+"a,2027-03-03,1,6", iso, short, "!--drop-label x")
}
