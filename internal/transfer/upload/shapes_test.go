package upload

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestNoColumnGetsAWrongRoleInSilence(t *testing.T) {
	for table, column := range map[string]string{
		"time,pump,kw|2027-05-14,2.0,1.5|2027-05-15,2.0,2.5":         "pump",
		"time,pump,kw|2027-05-14,2.0,1.5|2027-05-15,3.0,2.5":         "pump",
		"time,Strang,kw|2027-05-14,7.0,1.5|2027-05-15,7.0,2.5":       "Strang",
		"time,feeder_id,kw|2027-05-14,1.1,1.5|2027-05-15,1.2,2.5":    "feeder_id",
		"time,site,kw|2027-05-14,running,1.5|2027-05-15,stopped,2.5": "site",
		"date,interval,kw|2027-05-14,07-08,1.5":                      "interval",
		"date,Zeitraum,kw|2027-05-14,0700-0730,1.5":                  "Zeitraum",
		"time,Harbour,Mill|2027-05-14,1.5,Shutdown":                  "Mill",
	} {
		require(t, readTogether(t, table), fmt.Sprintf("!what to make of the column %q", column))
	}
}

func TestATableThatOnlyLooksPlainIsNotMisread(t *testing.T) {
	for name, test := range map[string]struct{ table, wrong string }{
		"an unknown word for an outage": {"time,Harbour,Mill|2027-05-14,1.5,Stillstand", "Mill="},
		"an unknown status":             {"time,site,kw|2027-05-14,läuft,1.5|2027-05-15,steht,2.5", `site="steht"`},
		"a device with a point":         {"time,feeder,kw|2027-05-14,1.1,1.5|2027-05-15,1.2,2.5", `__name__="feeder"`},
		"a device as a float":           {"time,kw,Strang|2027-05-14,1.5,7.0|2027-05-15,2.5,7.0", `__name__="Strang"`},
		"a state that is no place":      {"time,state,kw|2027-05-14,Charging,1.5", `state="Charging"`},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "the table is misread", func(t *testing.T) {
				if got := readTogether(t, test.table); got[0] != '!' && strings.Contains(got, test.wrong) {
					t.Errorf("the table is misread as %s", got)
				}
			})
		})
	}
}

func TestAPartOfATableIsReadAsTheWholeIsWithNothingSaved(t *testing.T) {
	const hours = "P1,P2,P3,P4,P5,P6,P7,P8,P9,P10,P11,P12,P13,P14,P15,P16,P17,P18,P19,P20,P21,P22,P23,P24"
	day := "date,meter," + hours + "|2027-05-14,m," + strings.Repeat("1.5,", 23) + "9.5"
	for name, test := range map[string]struct {
		// Both tables end with the same reading.
		whole, part string
		period      time.Duration
	}{
		"an uneven range after a T": {
			whole: "time,kw|2027-05-14T00:00-02:00,1.5|2027-05-14T02:00-06:00,1.5|2027-05-14T06:00-10:00,9.5",
			part:  "time,kw|2027-05-14T06:00-10:00,9.5",
		},
		"a column like P24":                        {whole: day, part: "date,meter,P24|2027-05-14,m,9.5"},
		"a column like H24 beside another reading": {whole: strings.ReplaceAll(day, "P", "H"), part: "date,meter,was,H24|2027-05-14,m,1.5,9.5"},
		"periods from 0": {
			whole:  "date,meter,kwh_0,kwh_1,kwh_2|2027-05-14,m,1.5,1.5,9.5",
			part:   "date,meter,kwh_1,kwh_2|2027-05-14,m,1.5,9.5",
			period: 8 * time.Hour,
		},
	} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "the part is misread", func(t *testing.T) {
				read := func(table string) string {
					cfg := piped(strings.ReplaceAll(table, "|", "\n"))
					cfg.Mapping.Period = test.period
					got, _ := delivered(t, cfg)
					return got
				}
				whole, part := read(test.whole), read(test.part)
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

func TestAnUpperLineThatMayMatterIsNoTitle(t *testing.T) {
	for _, table := range []string{
		"Time zone,CET,Unit,kW|time,meter,kw,kvar|2027-05-14 06:00,m,1.5,2.5", "Time series,Harbour,Mill|time,kw,kvar|2027-05-14 06:00,1.5,2.5",
	} {
		require(t, readTogether(t, table), "!both seem to name the columns")
	}
}

func TestIDsInLongTitlesKeepFilesApart(t *testing.T) {
	for first, second := range map[string]string{
		"Load of feeder MAR 1101":                      "Load of feeder MAR 1102",
		"Load of feeder MAR 2001 in May":               "Load of feeder MAR 2002 in May",
		"Hourly load at substation North for May 2027": "Hourly load at substation South for May 2027",
		"Feeder 12 Phase A":                            "Feeder 12 Phase B",
		"Plant Harbour Unit 1":                         "Plant Harbour Unit 2",
		"Feeder 12 MW":                                 "Feeder 12 MVAr",
		"Meter 12 Consumption":                         "Meter 12 Generation",
		"Line 2001 to 2002":                            "Line 2001 to 2005",
		"Customer type Residential":                    "Customer type Commercial",
		"Load of feeder 12 phase A":                    "Load of feeder 12 phase B",
		"Feeder 12 Line side":                          "Feeder 12 Bus side",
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
		"whole floats":                  {"time,feeder,forecast,load|2027-05-14,f,1200.0,1.5|2027-05-15,f,1213.0,2.5"},
		"a steady schedule":             {"time,scheduled,flow_mw|2027-05-14,500.0,1.5|2027-05-15,500.0,2.5"},
		"a steady power factor":         {"time,pf,kw|2027-05-14,1.0,1.5|2027-05-15,1.0,2.5"},
		"a wind farm":                   {"time,load_mw,Wind farm|2027-05-14,1.5,20.0|2027-05-15,2.5,23.0|2027-05-16,2.5,29.0"},
		"a season":                      {"date,feeder,season,mw|2027-01-04,a,2026-2027,1.5"},
		"short dates in titles":         underTitles("Daily Feeder Report 04/01/27", "Daily Feeder Report 05/01/27"),
		"weekdays in titles":            underTitles("Daily feeder report for Monday 4 January 2027", "Daily feeder report for Tuesday 5 January 2027"),
		"summer time in a title":        underTitles("Meter 12 data, time zone CET", "Meter 12 data, time zone CEST"),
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
