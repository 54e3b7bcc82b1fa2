package csv

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"testing"
	"time"
	_ "time/tzdata"

	"golang.org/x/text/encoding/unicode"

	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// read makes both passes of an import, and returns a line for each sample.
func read(text string, d Dialect) (samples []string, err error) {
	r, err := NewReader(strings.NewReader(text), d)
	if err != nil {
		return nil, err
	}
	if d, err = r.Survey(context.Background()); err != nil {
		return nil, err
	}
	if r, err = NewReader(strings.NewReader(text), d); err != nil {
		return nil, fmt.Errorf("%w: %w", errSecondPass, err)
	}
	for {
		key, s, err := r.Next()
		if errors.Is(err, io.EOF) {
			return samples, nil
		} else if err != nil {
			return nil, fmt.Errorf("%w: %w", errSecondPass, err)
		}
		for i, t := range s.Times {
			value := fmt.Sprint(s.Values[i])
			if series.IsStale(s.Values[i]) {
				value = "stale"
			}
			samples = append(samples, fmt.Sprint(key, " ", time.UnixMilli(t).UTC().Format(time.RFC3339Nano), " ", value))
		}
	}
}

var errSecondPass = errors.New("the second pass failed")

// expect checks that the samples, joined by bars, are want. After "!", want is part of an error.
func expect(t *testing.T, text string, d Dialect, trim func(string) string, want string) {
	t.Helper()
	samples, err := read(text, d)
	for i := range samples {
		samples[i] = trim(samples[i])
	}
	if cause, refused := strings.CutPrefix(want, "!"); refused {
		if err == nil || errors.Is(err, errSecondPass) || !strings.Contains(err.Error(), cause) {
			t.Errorf("%q gives %q, %v; want an error with %q", text, samples, err, cause)
		}
	} else if got := strings.Join(samples, "|"); err != nil || got != want {
		t.Errorf("%q gives %q, %v; want %q", text, got, err, want)
	}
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
		expect(t, text, Dialect{}, same, want)
	}
	expect(t, with("ø", "\xf8"), Dialect{Encoding: "windows-1252"}, same, want)
	expect(t, with("timestamp", "tid", "value", "kW"), Dialect{TimeColumn: "tid", ValueColumn: "kW"}, same, want)

	for text, cause := range map[string]string{
		"":                               "the file is empty",
		"PK\x03\x04\x00":                 "save a workbook as CSV",
		with("value", "kW"):              "--value-column",
		with("ø", "\xf8"):                "line 2 (data row 1): the labels are not UTF-8; name the file's encoding",
		with("-2", "-2,5"):               "line 3 (data row 2): the row has 4 cells",
		with(",-2", ""):                  "line 3 (data row 2): the row has 2 cells",
		"Title\n\n" + with("-2", "oops"): `line 5 (data row 2): value "oops" is not a number`,
		with("230.5", `"230.5`):          "line 2 (data row 1): extraneous or missing",
		with("feeder", "Value"):          "two columns are named",
		with("feeder", ""):               "column 1 has no name",
		with("feeder", "labels"):         "is not a JSON object",
		with("feeder,", "", "ø,", ""):    "no labels",
		plain + `"` + strings.Repeat("x", 2*maxRowBytes):                                                  "line 4",
		"labels;timestamp;value;note\n{\"a\":\"b\"};1798972200;1;\"5 inch\n{\"a\":\"b\"};1798972260;2;\n": "a quote is not closed",
	} {
		if _, err := read(text, Dialect{}); err == nil || !strings.Contains(err.Error(), cause) {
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
		{"", "", "!the value is empty"},
	} {
		text := "a;timestamp;value\nb;1798972200;" + strings.ReplaceAll(c.cells, "|", "\nb;1798972200;")
		expect(t, text, Dialect{Decimal: c.decimal}, field(2), c.want)
	}
	expect(t, "a,timestamp,value\nb,1798972200,1.234", Dialect{}, field(2), "1.234")
	const flagged = "a,timestamp,value,stale\nb,1798972200,NaN,true\nb,1798972201,,True\nb,1798972202,NaN,FALSE\n"
	expect(t, flagged, Dialect{}, field(2), "stale|stale|NaN")
	expect(t, flagged+"b,1798972203,1,true", Dialect{}, field(2), "!must have the value NaN")
}

func TestTimes(t *testing.T) {
	rows := func(cells string) string { return "a;value;timestamp\nb;1;" + strings.ReplaceAll(cells, "|", "\nb;1;") }
	for _, cell := range []string{
		"2027-01-13T14:30:00Z", "2027-01-13 15:30:00+01", "2027-01-13 09:00:00.000-0530", "2027-01-13 14:30", "2027/1/13 14:30:00 UTC",
		"2027-01-13 15:30:00 +01:00", "2027-01-13 14:30:00 +0000 UTC", "20270113T143000Z", "13.01.2027 14:30", "13.1.2027 14.30.00", "13/01/2027 14:30",
		"1/13/2027 2:30:00 PM", "13-Jan-2027 14:30", "January 13, 2027, 2:30\u202fpm", "Wed, 13 Jan 2027 14:30:00 GMT", "2027-01-13T14:29:59.9996Z",
		"1799850600", "1799850600.0", "1799850600000", "1799850600000000", "1799850600000000000",
	} {
		expect(t, rows(cell), Dialect{}, field(1), "2027-01-13T14:30:00Z")
	}
	oslo, err := time.LoadLocation("Europe/Oslo")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		cells string
		Dialect
		want string
	}{
		{"2027-01-03|1/1/2027 12:00 AM|2027-01-03 00:00:01,25", Dialect{}, "2027-01-03T00:00:00Z|2027-01-01T00:00:00Z|2027-01-03T00:00:01.25Z"},
		{"1799850600,123", Dialect{}, "2027-01-13T14:30:00.123Z"},
		{"01/02/2027|13/02/2027", Dialect{}, "2027-02-01T00:00:00Z|2027-02-13T00:00:00Z"},
		{"01/02/2027|01/13/2027", Dialect{}, "2027-01-02T00:00:00Z|2027-01-13T00:00:00Z"},
		{"01/02/27", Dialect{DateOrder: DayFirst}, "2027-02-01T00:00:00Z"},
		{"1000|-1500", Dialect{TimeUnit: "ms"}, "1970-01-01T00:00:01Z|1969-12-31T23:59:58.5Z"},
		{"2027-01-03 01:00|2027-07-03 02:00", Dialect{Zone: oslo}, "2027-01-03T00:00:00Z|2027-07-03T00:00:00Z"},
		{"2027-10-31 02:30", Dialect{Zone: oslo}, "!happens twice"},
		{"2027-03-28 02:30", Dialect{Zone: oslo}, "!does not exist"},
		{"01/02/2027", Dialect{}, "!--date-order"},
		{"13/01/27", Dialect{}, "!no four-digit year"},
		{"13/01/2027|01/13/2027", Dialect{}, "!line 3"},
		{"2027-02-30", Dialect{}, "!not on the calendar"},
		{"2027-01-03 24:00", Dialect{}, "!not on the calendar"},
		{"2027-01-03 10:30 CET", Dialect{}, "!not a known spelling"},
		{"1799850600|1799850660000", Dialect{}, "!line 3 (data row 2): time \"1799850660000\" is in the wrong unit"},
		{"1799850600000|1799850660", Dialect{}, "!wrong unit"},
		{"1799850600000|1799850660", Dialect{TimeUnit: "ms"}, "!wrong unit"},
		{"1799850600000", Dialect{TimeUnit: "s"}, "!wrong unit"},
		{"2027-01-13T14:30:00Z|1799850660000", Dialect{}, "!not written like the times before it"},
		{"46390.5", Dialect{}, "!--time-unit"},
		{"1.79985E+12", Dialect{}, "!may have cut its digits"},
	} {
		expect(t, rows(c.cells), c.Dialect, field(1), c.want)
	}
}

func TestNoTextStartsAFormula(t *testing.T) {
	for _, text := range []string{"=1+1", "+1", "-1", "@a", "\t=1", "\r=1", "'=1", "'"} {
		key, err := series.NewKey(series.Label{Name: text, Value: text})
		if err != nil {
			t.Fatal(err)
		}
		e := NewEncoder(table.Columns{text})
		e.Add(key, chunk.Samples{Times: []int64{-1}, Values: []float64{math.Inf(1)}})
		rows, err := csv.NewReader(bytes.NewReader(e.Flush(Header(table.Columns{text})))).ReadAll()
		if err != nil || len(rows) != 2 || rows[0][5] != "'"+text || rows[1][5] != "'"+text || unmark(rows[1][5]) != text ||
			!slices.Equal(rows[1][1:4], []string{"1969-12-31T23:59:59.999Z", "Inf", "false"}) {
			t.Errorf("%q gives %q, %v", text, rows, err)
		}
	}
}

// Whatever the first pass accepts, the second must, or an import would stop midway.
func FuzzReader(f *testing.F) {
	f.Add("feeder,timestamp,value\nf1,2027-01-03T10:30:00Z,230.5\n")
	f.Add("Title\r\nlabels;date;time;value;stale\r\n{\"a\":\"b\"};01/02/2027;2:30 PM;1.234;0\r\n{\"a\":\"b\"};13/02/2027;14:31;2,5;\r\n")
	f.Add("a\ttime\tvalue\nb\t1799850600.5\t1 234\n")
	f.Fuzz(func(t *testing.T, text string) {
		if _, err := read(text, Dialect{}); errors.Is(err, errSecondPass) {
			t.Fatal(err)
		}
	})
}
