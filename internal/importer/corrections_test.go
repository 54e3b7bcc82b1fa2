package importer

import (
	"fmt"
	"strings"
	"testing"
	"time"

	arrowgo "github.com/apache/arrow-go/v18/arrow"

	"kestrelgrid.example/sluice/internal/dev/long"
	"kestrelgrid.example/sluice/internal/format/cell"
	"kestrelgrid.example/sluice/internal/importer/mapping"
)

// readTables is delivered for the files of one run, which have bars for line feeds.
func readTables(t *testing.T, o mapping.Options, tables ...string) string {
	texts := make(map[string]string)
	for i, table := range tables {
		texts[string(rune('a'+i))] = strings.ReplaceAll(table, "|", "\n")
	}
	got, _ := delivered(t, Config{Paths: []string{write(t, texts)}, Mapping: o})
	return got
}

// Under one set of options, the whole table and its part each give the sample, or ask.
func TestACorrectionIsSpeltAsItsTableWas(t *testing.T) {
	long.Only(t)
	oslo, err := time.LoadLocation("Europe/Oslo")
	if err != nil {
		t.Fatal(err)
	}
	comma, ends := mapping.Options{Dialect: cell.Dialect{Decimal: ","}}, mapping.Options{AfterDash: "end"}
	var mornings strings.Builder
	for day := range 200_000 { // more than the first rows
		fmt.Fprintf(&mornings, "%s 08:00-18:00,1|", time.Date(1400, 1, day, 0, 0, 0, 0, time.UTC).Format(time.DateOnly))
	}
	const (
		night    = "time,kw|2027-05-14 18:00-08:00,9"
		access   = "date,time,kw|2027-10-31,1899-12-30 23:00,1|2027-10-31,1899-12-31 00:00,9"
		midnight = "date,time,kw|2027-10-31,1899-12-31 00:00,9"
	)
	for name, test := range map[string]struct {
		whole, part, sample string
		// One of the tables asks under options, and offers answer. Under stated, which adds that, both give the sample.
		options mapping.Options
		answer  string
		stated  *mapping.Options
	}{
		"a point between thousands": {
			whole: `time,kw|2027-05-14 06:00,"987,5"|2027-05-14 07:00,1.250`, part: "time,kw|2027-05-14 07:00,1.250", sample: "07:00=1250",
			answer: "--decimal ','", stated: &comma,
		},
		"a point before the first comma": {
			whole: `time,kw|2027-05-14 07:00,1.250|2027-05-14 08:00,"987,5"`, part: "time,kw|2027-05-14 07:00,1.250", sample: "07:00=1250",
			answer: "--decimal ','", stated: &comma,
		},
		"a night after a date": {
			whole: "time,kw|2027-05-14 08:00-18:00,1|2027-05-14 18:00-08:00,9", part: night, sample: "18:00=9", answer: "--after-dash end", stated: &ends,
		},
		"a night after many days": {
			whole: "time,kw|" + mornings.String() + "2027-05-14 18:00-08:00,9", part: night, sample: "18:00=9", answer: "--after-dash end", stated: &ends,
		},
		"the offsets of three zones": {
			whole: "time,kw|2027-05-14 04:00-05:00,9|2027-05-14 05:00-08:00,2|2027-05-14 05:00-06:00,3",
			part:  "time,kw|2027-05-14 04:00-05:00,9|2027-05-14 05:00-08:00,2", sample: "09:00=9",
			answer: "--after-dash offset", stated: &mapping.Options{AfterDash: "offset"},
		},
		"the repeated hour": {
			whole:  "time,kw|2027-10-31 02:15,9|2027-10-31 02:45,2|2027-10-31 02:15,3|2027-10-31 03:00,4",
			part:   "time,kw|2027-10-31 02:15,9|2027-10-31 03:00,4",
			sample: "00:15=9", options: mapping.Options{Zone: oslo, RepeatedHour: mapping.ByRows}, answer: "no row of",
		},
		// Only times of day are compared, so these cases need a day on which the clocks change.
		"the end of a day in Access": {
			whole: access, part: midnight, sample: "23:00=9", options: mapping.Options{Zone: oslo},
			answer: "--day-start 00:01", stated: &mapping.Options{Zone: oslo, DayStart: new(time.Minute)},
		},
		"the end of a day that is said to have none": {
			whole: access, part: midnight, sample: "23:00=9", options: mapping.Options{Zone: oslo, DayStart: new(time.Duration(0))}, answer: "for 24:00",
		},
		"the start of a day in Excel": {
			whole: midnight + "|2027-10-31,1899-12-31 06:00,1", part: midnight, sample: "22:00=9", options: mapping.Options{Zone: oslo},
			answer: "--day-start 00:00", stated: &mapping.Options{Zone: oslo, DayStart: new(time.Duration(0))},
		},
	} {
		t.Run(name, func(t *testing.T) {
			got := readTables(t, test.options, test.whole)
			if strings.Contains(got, test.sample) {
				got = readTables(t, test.options, test.part)
			}
			require(t, fmt.Sprintf("%.1000s", got), "!"+test.answer)
			for _, table := range []string{test.whole, test.part} {
				if test.stated == nil {
					break
				}
				if got := readTables(t, *test.stated, table); !strings.Contains(got, test.sample) {
					t.Errorf("with %s, %.100s gives %.300s", test.answer, table, got)
				}
			}
		})
	}
}

func TestAFeedsMappingDoesNotPlaceALoneCorrectionInTheRepeatedHour(t *testing.T) {
	const file = `{"zone": "Europe/Oslo", "repeated_hour": %q, "columns": {"time": "time", "kw": "reading"}}`
	if _, err := mapping.ParseFile(fmt.Appendf(nil, file, mapping.Unbroken)); err == nil {
		t.Error("a mapping may say that no correction leaves a row out")
	}
	feed, err := mapping.ParseFile(fmt.Appendf(nil, file, mapping.First))
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct{ rows, flag, want string }{
		{"2027-10-31 02:15,9", "", "![--repeated-hour first] [--repeated-hour last]"},
		{"2027-10-31 02:15,9", mapping.Last, `{__name__="kw"} 01:15=9`},
		{"2027-10-31 02:15,8\n2027-10-31 02:15,9", "", `{__name__="kw"} 00:15=8 01:15=9`},
	} {
		cfg := piped("time,kw\n" + test.rows)
		cfg.Replace, cfg.Mapping = true, feed.With(mapping.Options{RepeatedHour: test.flag})
		got, _ := delivered(t, cfg)
		require(t, got, test.want)
	}
}

func TestAPatternsLabelsDoNotReachPastALaterTitle(t *testing.T) {
	o := mapping.Options{Title: "Substation {substation}", SkipUntimed: true, Labels: map[string]string{mapping.TitleLabel: ""}}
	const table = "Substation North|time,kw|2027-05-14 06:00,1|%s|2027-05-14 07:00,2|End of report"
	require(t, readTables(t, o, fmt.Sprintf(table, "Substation South")), "!stands between rows of readings")
	require(t, readTables(t, o, fmt.Sprintf(table, "Total,1")), `{__name__="kw",substation="North"} 06:00=1 07:00=2`)
}

func TestNothingThatTellsTablesApartIsLeftOut(t *testing.T) {
	tagged := func(date, meter string) string {
		fields := []arrowgo.Field{
			{Name: "date", Type: arrowgo.FixedWidthTypes.Date32}, {Name: "kw", Type: arrowgo.PrimitiveTypes.Float64},
			{Name: "tags", Type: arrowgo.StructOf(arrowgo.Field{Name: "meter", Type: arrowgo.BinaryTypes.String})},
		}
		return arrowTable(t, false, fields, `[{"date": "`+date+`", "kw": 1, "tags": {"meter": "`+meter+`"}}]`)
	}
	const first, second = "time,kw\n2027-05-14 06:00,1\n", "time,kw\n2027-05-14 07:00,2\n"
	const north, south = "time,north\n2027-05-14 06:00,1", "time,south\n2027-05-14 07:00,2"
	var (
		skips  = mapping.Options{SkipUntimed: true}
		named  = mapping.Options{Labels: map[string]string{"__name__": "load"}}
		listed = named
		clocks mapping.Options
	)
	clocks.State(mapping.Clock, "kwh 06:00", "kvarh 08:00")
	listed.State(mapping.Reading, "north", "south")
	for name, test := range map[string]struct {
		a, b    string
		options mapping.Options
		// dropped is what --drop-label must name before the tables may become one series, if anything.
		dropped string
	}{
		"a footer":                       {first + "Meter A", second + "Meter B", skips, "title"},
		"a footer with an id":            {first + "Meter,13", second + "Meter,14", skips, "title"},
		"a footer and none":              {first + "Total,1\nMeter A", second + "Total,2", skips, "title"},
		"a footer past the last column":  {first + "Total,1,North", second + "Total,2,South", skips, "title"},
		"a heading past the last column": {"time,kw\n,,North\n2027-05-14 06:00,1", "time,kw\n,,South\n2027-05-14 07:00,2", skips, "title"},
		"one footer":                     {first + "End of report", second + "End of report", skips, ""},
		"totals":                         {first + "Total,1\n,1", second + "Sum:,2", skips, ""},
		"two stated columns":             {north, south, listed, "column"},
		"two unstated columns":           {north, south, named, "column"},
		"one column's name":              {north, strings.Replace(south, "south", "North", 1), named, ""},
		"times of day":                   {"date,kwh 06:00,kwh 07:00\n2027-05-14,1,2", "date,kvarh 08:00,kvarh 09:00\n2027-05-14,1,2", clocks, "column"},
		"a struct":                       {tagged("2027-05-14", "a"), tagged("2027-05-15", "b"), mapping.Options{}, "tags"},
	} {
		t.Run(name, func(t *testing.T) {
			cfg := Config{Paths: []string{write(t, map[string]string{"a": test.a, "b": test.b})}, Mapping: test.options}
			if test.dropped != "" {
				got, _ := delivered(t, cfg)
				require(t, got, "![--drop-label "+test.dropped+"]")
				cfg.Mapping = cfg.Mapping.With(mapping.Options{Labels: map[string]string{test.dropped: ""}})
			}
			if got, _ := delivered(t, cfg); got[0] == '!' || strings.Count(got, "{") != 1 {
				t.Errorf("the tables give %s", got)
			}
		})
	}
}
