package mapping

import (
	"maps"
	"os"
	"slices"
	"strings"
	"testing"
)

func TestABadMappingFileNamesItsFault(t *testing.T) {
	for text, cause := range map[string]string{
		`{"columns": {"a": "time"}}`:                              `"zone" must name`,
		`{"zone": "Oslo"}`:                                        `"zone" must name`,
		`{"zone": "? UTC", "columns": {"a": "? label"}}`:          `it has guesses; check each, and remove its "?": "zone", "a"`,
		`{"zone": "UTC", "interval_end": "? true"}`:               `"?": "interval_end"`,
		`{"zone": "UTC", "absent": ["???", "? x"]}`:               `"?": "absent"`,
		`{"zone": "UTC", "labels": {"column": "? "}}`:             `"?": "labels.column"`,
		`{"zone": "UTC", "header_line": true}`:                    `"header_line" can't be true`,
		`{"zone": "UTC", "tz": "UTC"}`:                            `unknown field "tz"`,
		"{\"zone\": \"UTC\",\n\"columns\": {,}}":                  "line 2",
		`{"zone": "UTC"} {}`:                                      "more text",
		`{"zone": "UTC", "columns": ["a"]}`:                       "must be an object",
		`{"zone": "UTC", "columns": {"a": "drop", "a": "label"}}`: "listed twice",
		`{"zone": "UTC", "columns": {"a": "value"}}`:              "the roles are",
		`{"zone": "UTC", "columns": {"*": "reading kw"}}`:         "remaining columns",
		`{"zone": "UTC", "title": "Site {site"}`:                  "a lone {",
		`{"zone": "UTC", "period": "half an hour"}`:               `"period" must be`,
		`{"zone": "UTC", "repeated_hour": "order"}`:               "must be fail, rows",
	} {
		if _, err := ParseFile([]byte(text)); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("%s gives %v, want an error with %q", text, err, cause)
		}
	}
}

func TestATitlesPatternTakesLabelsOrRefuses(t *testing.T) {
	for _, test := range []struct {
		pattern string
		lines   []string
		want    map[string]string // nil if the title is refused
	}{
		{"Substation {substation}, *", []string{"SUBSTATION Old Mill, May", "Page 1"}, map[string]string{"substation": "Old Mill"}},
		{"Meter, {meter} / Unit, {unit}", []string{"Meter, 007", "Unit, kW"}, map[string]string{"meter": "007", "unit": "kW"}},
		{quoteTitle(`Load {all} * 1\2?`), []string{`Load {all} * 1\2?`}, map[string]string{}},
		{"Load (kW)", nil, map[string]string{}},
		{"Load (kW)", []string{"Load (kW) forecast"}, nil},
		{"Substation {substation}", []string{"Substation "}, nil},
		{"Substation {substation}", nil, nil},
		{"Meter {meter}*", []string{"Meter 4711", "Exported today"}, nil},
		{"Substation {substation} *", []string{"Substation Oak Hill January"}, nil},
		{"Substation {substation} *", []string{"Substation Oak January"}, map[string]string{"substation": "Oak"}},
		{"*, {site}, *", []string{"a, b, c, b, d"}, nil},
		{"{site} {meter}", []string{"Oak Hill 7"}, nil},
		{"Substation {substation}, *", []string{"Substation H\xf8vik, May"}, nil},
		{"Substation H\ufffdvik", []string{"Substation H\xf8vik"}, nil},
		{"Substation {substation}, *", []string{"Substation North, M\xe4rz"}, map[string]string{"substation": "North"}},
		{"Substation {substation}", []string{"Substation North", "Forecast"}, nil},
	} {
		got, err := newTitle(test.lines, len(test.lines), Options{Title: test.pattern})
		if (err != nil) != (test.want == nil) || !maps.Equal(got.labels, test.want) {
			t.Errorf("%q under %q gives %v, %v", test.lines, test.pattern, got.labels, err)
		}
	}
}

func TestAMappingFileDecidesEveryRole(t *testing.T) {
	const calendar = `{"Jahr": "year", "Monat": "month", "Tag": "day", "h": "hour", "m": "minute", "P": "reading kw"}`
	const blocks = `{"kw": "reading"}, "title": "Meter {meter}, *", "skip_untimed": true`
	const two = `{"t": "time", "Nr": "label meter", "P": "reading", "Q": "reading"}, "labels": {"__name__": "load"}`
	for _, test := range []struct{ columns, table, want string }{
		{calendar, "P,m,h,Tag,Monat,Jahr|7,30,6,14,5,2027", `{__name__="kw"} 2027-05-14T04:30:00Z 7`},
		{calendar, "P,h,Tag,Monat,Jahr|7,6,14,5,2027", `!no column is called "m"`},
		// The column label does not depend on how many of the feed's readings a correction has.
		{two, "t,NR,q|2027-05-14 06:00,1.1,7", `{__name__="load",column="Q",meter="1.1"} 2027-05-14T04:00:00Z 7`},
		{two, "t,Nr,Q,kw|2027-05-14 06:00,1,7,1.5", `!the column "kw"`},
		{two, "t,Nr|2027-05-14 06:00,1", "!holds readings"},
		{`{"Date": "time", "HE1": "clock"}`, "Date,HE17|2027-05-14,7", `{__name__="value"} 2027-05-14T15:00:00Z 7`},
		{`{"HourUTC": "time", "*": "reading"}`, "HourUTC,n|2027-05-14 06:00,7", `{__name__="n"} 2027-05-14T04:00:00Z 7`},
		{`{"P": "reading", "*": "drop"}`, "time,P,x,site|2027-05-14 06:00,7,a,b", `{__name__="P"} 2027-05-14T04:00:00Z 7`},
		{`{"T": "reading temp", "t": "reading tonnes"}`, "time,T|2027-05-14 06:00,7", `{__name__="temp"} 2027-05-14T04:00:00Z 7`},
		{`{"MW": "reading", "mW": "reading"}`, "time,mw|2027-05-14 06:00,7", "!either of two"},
		{`{"*": "reading"}, "labels": {"__name__": "load"}`, "time,P|2027-05-14 06:00,7", `{__name__="load",column="P"} 2027-05-14T04:00:00Z 7`},
		{blocks, "Meter A, May|time,kw|2027-05-14 06:00,|Meter B, May|time,kw|2027-05-14 07:00,7", "!stands between rows"},
		{blocks, "Meter A, May|time,kw|Meter B, May|time,kw|2027-05-14 07:00,7", "!does not match"},
		{`{"P": "reading", "Q": "reading P"}`, "time,P,Q|2027-05-14 06:00,7,8", "!would both be saved"},
	} {
		o, err := ParseFile([]byte(`{"zone": "Europe/Oslo", "columns": ` + test.columns + "}"))
		if err != nil {
			t.Fatal(err)
		}
		expect(t, strings.ReplaceAll(test.table, "|", "\n"), settings{Options: o}, func(sample string) string { return sample }, test.want)
	}
}

func TestTheManualListsEveryReservedName(t *testing.T) {
	manual, err := os.ReadFile("../../../docs/importing.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, word := range slices.Concat(timeNames, labelNames, textLabelNames, unitNames, idSuffixes) {
		if !strings.Contains(string(manual), "`"+word+"`") {
			t.Errorf("the manual lacks %q", word)
		}
	}
}
