package upload

import (
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestNoColumnGetsAWrongRoleInSilence(t *testing.T) {
	for table, column := range map[string]string{
		"time,pump,kw|2027-05-14,2.0,1.5|2027-05-15,2.0,2.5":         "pump",
		"time,pump,kw|2027-05-14,2.0,1.5|2027-05-15,3.0,2.5":         "pump",
		"time,Strang,kw|2027-05-14,7.0,1.5|2027-05-15,7.0,2.5":       "Strang",
		"time,site,kw|2027-05-14,running,1.5|2027-05-15,stopped,2.5": "site",
		"date,interval,kw|2027-05-14,07-08,1.5":                      "interval",
		"date,Zeitraum,kw|2027-05-14,0700-0730,1.5":                  "Zeitraum",
		"time,Harbour,Mill|2027-05-14,1.5,Shutdown":                  "Mill",
	} {
		require(t, readTogether(t, table), fmt.Sprintf("!what to make of the column %q", column))
	}
}

func TestAnUnknownWordForAnOutageIsNoLabelInAFirstImport(t *testing.T) {
	knownbug.Expect(t, "the table is misread", func(t *testing.T) {
		if got := readTogether(t, "time,Harbour,Mill|2027-05-14,1.5,Stillstand"); got[0] != '!' && strings.Contains(got, "Mill=") {
			t.Errorf("the table is misread as %s", got)
		}
	})
}

func TestIDsInLongTitlesKeepFilesApart(t *testing.T) {
	for first, second := range map[string]string{
		"Load of feeder MAR 1101":                      "Load of feeder MAR 1102",
		"Load of feeder MAR 2001 in May":               "Load of feeder MAR 2002 in May",
		"Hourly load at substation North for May 2027": "Hourly load at substation South for May 2027",
		"Meter readings 4711":                          "Meter readings 4712",
		"Site,North,Meter,12,Unit,kW":                  "Site,North,Meter,13,Unit,kW",
	} {
		require(t, readTogether(t, underTitles(first, second)...), "!no column tells their series apart")
	}
}

func TestSoundTablesNeedNoFlag(t *testing.T) {
	for name, tables := range map[string][]string{
		"a title with a word for times": {"Interval,15 min,Unit,kWh|time,meter,kwh|2027-05-14 06:00,m1,1.5"},
		"daily hydrogen":                {"date,site,H2|2027-05-14,x,1.5"},
		"a heat exchanger":              {"date,site,HE2,boiler_kwh|2027-05-14,x,1.5,2.5"},
		"numbered feeders":              {"date,11,12,14|2027-05-14,1.5,2.5,3.5"},
		"two levels":                    {"time,voltage_level,water_level|2027-05-14,HV,1.5"},
		"one midnight in New York":      {"time,meter,kwh|2027-05-14T00:00-04:00,a,1.5"},
		"weekly titles":                 underTitles("Meter readings week 46", "Meter readings week 47"),
		"monthly titles":                underTitles("Meter 12, May 2027", "Meter 12, June 2027"),
	} {
		if got := readTogether(t, tables...); got[0] == '!' {
			t.Errorf("%s is refused: %s", name, got)
		}
	}
}

func underTitles(first, second string) []string {
	return []string{first + "|time,kw|2027-05-14 06:00,1.5", second + "|time,kw|2027-05-21 06:00,2.5"}
}

// readTogether is delivered for the files of one run, which have bars for line feeds.
func readTogether(t *testing.T, tables ...string) string {
	texts := make(map[string]string)
	for i, table := range tables {
		texts[fmt.Sprint(i, ".csv")] = strings.ReplaceAll(table, "|", "\n")
	}
	got, _ := delivered(t, Config{Paths: []string{write(t, texts)}})
	return got
}
