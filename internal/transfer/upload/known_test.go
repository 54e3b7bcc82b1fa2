package upload

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

// readWithBars is delivered for a table that has bars for line feeds.
func readWithBars(t *testing.T, table string, period time.Duration) string {
	cfg := piped(strings.ReplaceAll(table, "|", "\n"))
	cfg.Mapping.Period = period
	got, _ := delivered(t, cfg)
	return got
}

func TestEveryPartOfATableIsReadAsTheWholeIs(t *testing.T) {
	const hours = "P1,P2,P3,P4,P5,P6,P7,P8,P9,P10,P11,P12,P13,P14,P15,P16,P17,P18,P19,P20,P21,P22,P23,P24"
	for name, test := range map[string]struct {
		// Both tables end with the same reading.
		whole, part string
		period      time.Duration
	}{
		"an uneven range after a T": {
			whole: "time,kw|2027-05-14T00:00-02:00,1.5|2027-05-14T02:00-06:00,1.5|2027-05-14T06:00-10:00,9.5",
			part:  "time,kw|2027-05-14T06:00-10:00,9.5",
		},
		"a column like P24": {
			whole: "date,meter," + hours + "|2027-05-14,m," + strings.Repeat("1.5,", 23) + "9.5",
			part:  "date,meter,P24|2027-05-14,m,9.5",
		},
		"a column like H24 beside another reading": {
			whole: "date,meter," + strings.ReplaceAll(hours, "P", "H") + "|2027-05-14,m," + strings.Repeat("1.5,", 23) + "9.5",
			part:  "date,meter,was,H24|2027-05-14,m,1.5,9.5",
		},
		"periods from 0": {
			whole:  "date,meter,kwh_0,kwh_1,kwh_2|2027-05-14,m,1.5,1.5,9.5",
			part:   "date,meter,kwh_1,kwh_2|2027-05-14,m,1.5,9.5",
			period: 8 * time.Hour,
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "the part is misread", func(t *testing.T) {
				whole, part := readWithBars(t, test.whole, test.period), readWithBars(t, test.part, test.period)
				if whole[0] == '!' {
					t.Fatal(whole)
				}
				key, samples, _ := strings.Cut(part, " ")
				if part[0] != '!' && (!strings.HasPrefix(whole, key) || !strings.HasSuffix(whole, samples)) {
					t.Errorf("the part is misread as %s, where the whole is %s", part, whole)
				}
			})
		})
	}
}

func TestNoColumnGetsAWrongRoleInSilence(t *testing.T) {
	for name, test := range map[string]struct{ table, wrong string }{
		"a status before the readings": {"time,site,Art,kw|2027-05-14,north,E,1.5", `Art="E"`},
		"a device as a float":          {"time,pump,kw|2027-05-14,2.0,1.5|2027-05-15,2.0,2.5", `__name__="pump"`},
		"one range of hours":           {"date,interval,kw|2027-05-14,07-08,1.5", `interval="07-08"`},
		"a word for an outage":         {"time,Harbour,Mill|2027-05-14,1.5,Shutdown", `Mill="Shutdown"`},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "the table is misread", func(t *testing.T) {
				if got := readWithBars(t, test.table, 0); got[0] != '!' && strings.Contains(got, test.wrong) {
					t.Errorf("the table is misread as %s", got)
				}
			})
		})
	}
}

func TestIDsInLongTitlesKeepFilesApart(t *testing.T) {
	knownbug.Expect(t, "the feeders merge", func(t *testing.T) {
		if got := readTogether(t, underTitles("Load of feeder MAR 1101", "Load of feeder MAR 1102")); got[0] != '!' {
			t.Errorf("the feeders merge into %s", got)
		}
	})
}

func TestSoundTablesNeedNoFlag(t *testing.T) {
	for name, tables := range map[string][]string{
		"a title with a word for times": {"Interval,15 min,Unit,kWh|time,meter,kwh|2027-05-14 06:00,m1,1.5"},
		"daily hydrogen":                {"date,site,H2|2027-05-14,x,1.5"},
		"numbered feeders":              {"date,11,12,14|2027-05-14,1.5,2.5,3.5"},
		"one midnight in New York":      {"time,meter,kwh|2027-05-14T00:00-04:00,a,1.5"},
		"weekly titles":                 underTitles("Meter readings week 46", "Meter readings week 47"),
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "it is refused", func(t *testing.T) {
				if got := readTogether(t, tables); got[0] == '!' {
					t.Errorf("it is refused: %s", got)
				}
			})
		})
	}
}

func underTitles(first, second string) []string {
	return []string{first + "|time,kw|2027-05-14 06:00,1.5", second + "|time,kw|2027-05-21 06:00,2.5"}
}

// readTogether is readWithBars for the files of one run.
func readTogether(t *testing.T, tables []string) string {
	texts := make(map[string]string)
	for i, table := range tables {
		texts[fmt.Sprint(i, ".csv")] = strings.ReplaceAll(table, "|", "\n")
	}
	got, _ := delivered(t, Config{Paths: []string{write(t, texts)}})
	return got
}
