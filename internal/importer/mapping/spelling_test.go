package mapping

import (
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"golang.org/x/text/encoding/unicode"

	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/format/csv"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/series"
)

// settings are those of the mapping and of the CSV reader.
type settings struct {
	Options
	cell.Dialect
	encoding string
	header   []string
	isPipe   bool
}

// read returns a line for each sample of a CSV file. It adds to a Question the flags of each choice, in brackets.
func read(text string, s settings) (samples []string, err error) {
	defer func() {
		if q, ok := errors.AsType[*Question](err); ok {
			for _, choice := range q.Choices {
				err = fmt.Errorf("%w [%s]", err, ShellLine(choice.Flags...))
			}
		}
	}()
	s.CSV = csv.Options{Encoding: s.encoding, Header: s.header}
	open := func() (table.Source, func(), error) {
		source, err := csv.NewTable(strings.NewReader(text), s.CSVOptions())
		return source, func() {}, err
	}
	source, _, err := open()
	if err != nil {
		return nil, err
	}
	s.Options.Dialect = s.Dialect
	r, err := NewReader(source, s.Options)
	if err != nil {
		return nil, err
	}
	if !s.isPipe {
		r.Reopen = open
	}
	for {
		rows, err := r.Next(context.Background())
		if errors.Is(err, io.EOF) {
			return samples, nil
		} else if err != nil {
			return nil, err
		}
		for _, sample := range rows.List {
			value := fmt.Sprint(sample.Value)
			if series.IsStale(sample.Value) {
				value = "stale"
			}
			when := time.UnixMilli(sample.Time).UTC().Format(time.RFC3339Nano)
			samples = append(samples, fmt.Sprint(rows.Keys[sample.Series], " ", when, " ", value))
		}
	}
}

// expect checks that the samples, joined by bars, are want. After "!", want is part of an error.
func expect(t *testing.T, text string, s settings, trim func(string) string, want string) {
	t.Helper()
	samples, err := read(text, s)
	for i := range samples {
		samples[i] = trim(samples[i])
	}
	if cause, refused := strings.CutPrefix(want, "!"); refused {
		if err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.300q gives %.10q, %v; want an error with %q", text, samples, err, cause)
		}
	} else if got := strings.Join(samples, "|"); err != nil || got != want {
		t.Errorf("%.300q gives %.600q, %v; want %q", text, got, err, want)
	}
}

func zone(t *testing.T, name string) Options {
	location, err := time.LoadLocation(name)
	if err != nil {
		t.Fatal(err)
	}
	return Options{Zone: location}
}

func field(i int) func(string) string {
	return func(sample string) string { return strings.Fields(sample)[i] }
}

func TestLayouts(t *testing.T) {
	const plain = "feeder,timestamp,value\nø,2027-01-03T10:30:00Z,230.5\nø,2027-01-03T10:31:00Z,-2\n"
	const want = `{feeder="ø"} 2027-01-03T10:30:00Z 230.5|{feeder="ø"} 2027-01-03T10:31:00Z -2`
	with := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(plain) }
	utf16, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(with(",", "\t", "\n", "\r\n"))
	same := func(sample string) string { return sample }
	for _, text := range []string{
		plain, "\ufeff" + plain, utf16, strings.TrimSpace(plain),
		with("\n", "\r\n"), with("\n", "\r"), with("\n", "\n\n,,\n"), with("\n", ",\n"),
		with(",", ";"), with(",", "|"), with(",", ", "), with(",", ";", ".", ","), with("230.5", `"230,5"`),
		with("timestamp", "Time", "value", " VALUE "), with("timestamp", "date,time", "T", ","),
		"sep=;\n" + with(",", ";"),
		"Feeder \"north\", January;;\n\n" + plain,
		with("230.5\n", "230.5\nfeeder,timestamp,value\n"),
		with("feeder", "labels", "ø", `"{""feeder"": ""\u00f8"", ""empty"": """"}"`),
		with("feeder", "labels", "ø", `{"feeder":"ø"}`, ",", ";"),
		with("feeder", ",labels", "ø", `0,"{""feeder"":""ø""}"`),
	} {
		expect(t, text, settings{}, same, want)
	}
	expect(t, with("ø", "\xf8"), settings{encoding: "windows-1252"}, same, want)
	expect(t, with("timestamp", "tid"), settings{}, same, want)
	expect(t, with("feeder,timestamp,value\n", ""), settings{header: []string{"feeder", "t", "value"}}, same, want)

	for text, cause := range map[string]string{
		"":                                       "the file is empty",
		"PK\x03\x04\x00":                         "save a workbook as CSV",
		with("feeder,timestamp,value\n", ""):     "--header",
		"cpu,host=a load=1.5 1798972200\n":       "line protocol",
		"# TYPE kw gauge\nkw 1 2\n":              "OpenMetrics",
		with("ø", "\xf8"):                        "line 2 (data row 1): the labels are not UTF-8; name the file's encoding",
		with("-2", "-2,5"):                       "line 3 (data row 2): the row has 4 cells",
		with(",-2", ""):                          "line 3 (data row 2): the row has 2 cells",
		"Title\n\n" + with("-2", "oops"):         `line 5 (data row 2): value "oops" is not a number`,
		with("230.5", `"230.5`):                  "line 2: extraneous or missing",
		with("feeder", "Value"):                  "would both be saved",
		with("feeder", ""):                       "--label-column column1",
		with("feeder", "labels"):                 "is not a JSON object",
		with("ø", ""):                            "is empty",
		plain + `"` + strings.Repeat("x", 8<<20): "line 4",
		"labels;timestamp;value;note\n{\"a\":\"b\"};1798972200;1;\"5 inch\n{\"a\":\"b\"};1798972260;2;\n": "a quote is not closed",
	} {
		if _, err := read(text, settings{}); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%.200q gives %v; want an error with %q", text, err, cause)
		}
	}
}

func TestValues(t *testing.T) {
	for _, c := range []struct{ cells, decimal, want string }{
		{"1|-0|+2.5|.5|5.|1e-3|1E+21|NaN|inf|-Infinity", "", "1|-0|2.5|0.5|5|0.001|1e+21|NaN|+Inf|-Inf"},
		{"1,5|−2,25|1,5E-03|1 234,5|1\u00a0234|1.234.567", "", "1.5|-2.25|0.0015|1234.5|1234|1.234567e+06"},
		{"1,234.5|1'234.5|1,234", "", "1234.5|1234.5|1234"},
		{"0,123", "", "0.123"},
		{"1,234|1.234|2,5", "", "1.234|1234|2.5"},
		{"1,234|1.234|2.5", "", "1234|1.234|2.5"},
		{"1,234", ",", "1.234"},
		{"7|1,234|50,012", "", `!line 3 (data row 2): value "1,234" may be 1234 or 1.234`},
		{"1.234", "", "!--decimal"},
		{"1.5|1,5", "", "!line 3"},
		{"1,5|1.5", "", "!line 3"},
		{"12 34", "", "!not a number"},
		{"0x10p0", "", "!not a number"},
		{"5%", "", "!not a number"},
		{"--5", "", "!not a number"},
		{"1e999", "", "!too large"},
		{"1||n/a|NULL|-|2", "", "1|2"},
	} {
		text := "site;timestamp;value\nb;1798972200;" + strings.ReplaceAll(c.cells, "|", "\nb;1798972200;")
		expect(t, text, settings{Dialect: cell.Dialect{Decimal: c.decimal}}, field(2), c.want)
	}
	expect(t, "site,timestamp,value\nb,1798972200,1.234", settings{}, field(2), "1.234")
	const flagged = "site,timestamp,value,stale\nb,1798972200,NaN,true\nb,1798972201,,True\nb,1798972202,NaN,FALSE\n"
	expect(t, flagged, settings{}, field(2), "stale|stale|NaN")
	expect(t, flagged+"b,1798972203,1,true", settings{}, field(2), "!must have the value NaN")
}

func TestTimes(t *testing.T) {
	rows := func(cells string) string {
		return "site;value;timestamp\nb;1;" + strings.ReplaceAll(cells, "|", "\nb;1;")
	}
	for _, text := range []string{
		"2027-01-13T14:30:00Z", "2027-01-13 15:30:00+01", "2027-01-13 09:00:00.000-0530", "2027-01-13 14:30", "2027/1/13 14:30:00 UTC",
		"2027-01-13 15:30:00 +01:00", "2027-01-13 14:30:00 +0000 UTC", "20270113T143000Z", "13.01.2027 14:30", "13.1.2027 14.30.00", "13/01/2027 14:30",
		"1/13/2027 2:30:00 PM", "13-Jan-2027 14:30", "January 13, 2027, 2:30\u202fpm", "Wed, 13 Jan 2027 14:30:00 GMT", "2027-01-13T14:29:59.9996Z",
		"1799850600", "1799850600.0", "1799850600000", "1799850600000000", "1799850600000000000",
	} {
		expect(t, rows(text), settings{}, field(1), "2027-01-13T14:30:00Z")
	}
	oslo := settings{Options: zone(t, "Europe/Oslo")}
	for _, c := range []struct {
		cells string
		settings
		want string
	}{
		{"2027-01-03|1/1/2027 12:00 AM|2027-01-03 00:00:01,25", settings{}, "2027-01-03T00:00:00Z|2027-01-01T00:00:00Z|2027-01-03T00:00:01.25Z"},
		{"1799850600,123", settings{}, "2027-01-13T14:30:00.123Z"},
		{"01/02/2027|13/02/2027", settings{}, "2027-02-01T00:00:00Z|2027-02-13T00:00:00Z"},
		{"01/02/2027|01/13/2027", settings{}, "2027-01-02T00:00:00Z|2027-01-13T00:00:00Z"},
		{"01/02/27", settings{Dialect: cell.Dialect{DateOrder: cell.DayFirst}}, "2027-02-01T00:00:00Z"},
		{"1000|-1500", settings{Dialect: cell.Dialect{TimeUnit: "ms"}}, "1970-01-01T00:00:01Z|1969-12-31T23:59:58.5Z"},
		{"2027-01-03 01:00|2027-07-03 02:00", oslo, "2027-01-03T00:00:00Z|2027-07-03T00:00:00Z"},
		{"2027-10-31 02:30 CET|2027-10-31 02:30 CEST", oslo, "2027-10-31T01:30:00Z|2027-10-31T00:30:00Z"},
		{"2027-01-03 10:30 CEST", oslo, "!does not exist"},
		{"2027-03-28 02:30", oslo, "!does not exist"},
		{"01/02/2027", settings{}, "!--date-order"},
		{"13/01/27", settings{}, "!no four-digit year"},
		{"13/01/2027|01/13/2027", settings{}, "!line 3"},
		{"2027-02-30", settings{}, "!not on the calendar"},
		{"2027-01-03 24:00|2027-01-03T10|2027-02", settings{}, "2027-01-04T00:00:00Z|2027-01-03T10:00:00Z|2027-02-01T00:00:00Z"},
		{"2027-01-03 24:15", settings{}, "!not on the calendar"},
		{"13.01.2027 00:00 - 13.01.2027 00:15", oslo, "2027-01-12T23:00:00Z"},
		{"2027-01-03 04:00-05:00|2027-01-03 05:00-06:00", settings{}, "!--after-dash"},
		{"2027-01-03 04:00-05:00|2027-01-03 05:00-06:00|2027-01-03 06:00-07:00", settings{}, "2027-01-03T04:00:00Z|2027-01-03T05:00:00Z|2027-01-03T06:00:00Z"},
		{"2027-01-03 04:00-05:00|2027-01-03 05:00-05:00", settings{}, "!--after-dash"},
		{"2027-01-03 04:00-05:00|2027-01-03 05:00-05:00|2027-01-03 06:00-05:00", settings{}, "2027-01-03T09:00:00Z|2027-01-03T10:00:00Z|2027-01-03T11:00:00Z"},
		{"20270103|202701031030", settings{}, "2027-01-03T00:00:00Z|2027-01-03T10:30:00Z"},
		{"2027010310|2027010311", settings{}, "!--date-order ymd or --time-unit s"},
		{"2027010310", settings{Dialect: cell.Dialect{DateOrder: cell.YearFirst}}, "2027-01-03T10:00:00Z"},
		{"2027010310|2027010370", settings{}, "2034-03-26T18:25:10Z|2034-03-26T18:26:10Z"},
		{"2027-01-03 10:30 CET", settings{}, "!--tz"},
		{"1799850600|1799850660000", settings{}, "!line 3 (data row 2): time \"1799850660000\" is in the wrong unit"},
		{"1799850600000|1799850660", settings{}, "!wrong unit"},
		{"1799850600000|1799850660", settings{Dialect: cell.Dialect{TimeUnit: "ms"}}, "!wrong unit"},
		{"1799850600000", settings{Dialect: cell.Dialect{TimeUnit: "s"}}, "!wrong unit"},
		{"2027-01-13T14:30:00Z|1799850660000", settings{}, "!not written like the times before it"},
		{"46390.5", settings{}, "!--time-unit excel"},
		{"46390,4166666667", settings{Dialect: cell.Dialect{TimeUnit: cell.Excel}}, "2027-01-03T10:00:00Z"},
		{"1.79985E+12", settings{}, "!may have cut its digits"},
	} {
		expect(t, rows(c.cells), c.settings, field(1), c.want)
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
	expect(t, text, settings{isPipe: true}, field(2), "!--date-order")
	if _, err := read(long("site,time,kw,pv", "2027-03-02 CLOCK,1,0")+"a,2027-03-03,1,0.5", settings{}); err != nil {
		t.Errorf("readings that begin late are refused: %v", err)
	}
}

func TestALateRowCanOnlyRefuse(t *testing.T) {
	for _, test := range []struct{ header, row, last, want string }{
		{"site,time,value", "2027-03-02 CLOCK,1.5", `a,2027-03-03,"2,5"`, "!line 60002 (data row 60001)"},
		{"site,time,value,x", "2027-03-02 CLOCK,1,", "a,2027-03-03,1,6", "!--drop-label x"},
		{"site,time,kw,x", "2027-03-02 CLOCK,1,", "a,2027-03-03,1,estimated", "!--drop-label x"},
		{"site,time,kw,x", "2027-03-02 CLOCK,1,5", "a,2027-03-03,1,6", "!only whole numbers"},
		{"site,time,kw", "2027-03-02 CLOCK,1", ",2027-03-03,1", "!line 60002 (data row 60001): the label \"site\" is empty"},
		{"site,time,kw", "2027-03-02 CLOCK,1", "61.5,2027-03-03,1", "!may be an id or a reading"},
	} {
		expect(t, long(test.header, test.row)+test.last, settings{}, field(2), test.want)
	}
}

func TestALateCellRefusesAnOmission(t *testing.T) {
	var s settings
	s.State(Reading, "kw")
	expect(t, long("site,time,kw,x", "2027-03-02 CLOCK,1,")+"a,2027-03-03,1,north", s, field(2), "!--label-column x")
	s.State(Label, "site")
	expect(t, long("site,time,kw,x", "2027-03-02 CLOCK,1,")+"a,2027-03-03,1,+02:00", s, field(2), "!a part of the time")
}

// No text may crash the reader, or give a sample that the cluster would refuse for its time.
func FuzzReader(f *testing.F) {
	f.Add("feeder,timestamp,value\nf1,2027-01-03T10:30:00Z,230.5\n")
	f.Add("Title\r\nlabels;date;time;value;stale\r\n{\"a\":\"b\"};01/02/2027;2:30 PM;1.234;0\r\n{\"a\":\"b\"};13/02/2027;14:31;2,5;\r\n")
	f.Add("date,hour,kw,n,note\n2027-01-03,1,2.5,7,x\n2027-01-03,2,,8,y\n")
	f.Add("date,0:30,1:00\n2027-01-03,1,2\n")
	f.Add(",series_id,start (UTC+5.5),end,x,tz,0100,kWh_1,kWh_2\n0,8815514374937151000,2027-01-03 04:00-05:00,46000,AM,Europe/Oslo,1,2,3\n")
	f.Add("a\ttime\tvalue\nb\t1799850600.5\t1 234\n")
	f.Add("\n,3")
	f.Add(strings.Repeat("\n", 501) + "time,value\n2027-01-03T10:30:00Z,1\n")
	f.Fuzz(func(t *testing.T, text string) {
		samples, _ := read(text, settings{})
		for _, sample := range samples {
			words := strings.Fields(sample)
			if when, err := time.Parse(time.RFC3339, words[len(words)-2]); err != nil || when.UnixMilli() < series.MinTime {
				t.Fatal(sample, err)
			}
		}
	})
}

// The time for each column should not grow with their number.
func BenchmarkWideTable(b *testing.B) {
	for _, columns := range []int{300, 1200, 19_200} {
		var text strings.Builder
		text.WriteString("time")
		for i := range columns {
			fmt.Fprintf(&text, ",MT_%05d", i)
		}
		for row := range 4 {
			fmt.Fprintf(&text, "\n2027-05-14 0%d:15%s", row, strings.Repeat(fmt.Sprint(",1.", row+1), columns))
		}
		b.Run(fmt.Sprint(columns), func(b *testing.B) {
			for b.Loop() {
				if _, err := read(text.String(), settings{}); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*columns), "ns/column")
		})
	}
}
