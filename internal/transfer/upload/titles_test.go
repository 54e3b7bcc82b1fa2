package upload

import (
	"fmt"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
)

func TestTitlesInOneRunMayDifferOnlyInTheirPeriods(t *testing.T) {
	read := func(titles [2]string) string {
		return readTogether(t, titles[0]+"|time,kw|2027-05-14 06:00,1.5", titles[1]+"|time,kw|2027-05-14 07:00,2.5")
	}
	for _, titles := range [][2]string{
		{"Harbour Substation", "Mill Substation"}, {"Harbour", "Mill"}, {"Feeder 12 MW January 2027", "Feeder 12 kVAr January 2027"},
		{"Harbour Substation, Transformer 1", "Mill Substation, Transformer 1"},
		{"Time zone: UTC|Meter: 4711", "Time zone: UTC|Meter: 4712"}, {"Timezone: UTC|Harbour", "Timezone: UTC|Mill"},
	} {
		require(t, read(titles), "!no column tells their series apart")
	}
	for _, titles := range [][2]string{
		{"Meter readings", "Meter Readings"}, {"Meter,12,,", "Meter,12"}, {"Meter 12 (January 2027)", "Meter 12 (February 2027)"},
		{"Mill Substation 2027-05-14", "Mill Substation 2027-05-15"}, {"Mill|Total,1.5", "Mill|Total,2.5"},
	} {
		require(t, read(titles), `{__name__="kw"} 06:00=1.5 07:00=2.5`)
	}
}

func TestReportsOfANamedFeederMayDifferInTheirStamps(t *testing.T) {
	read := func(first, second string) string {
		return readTogether(t, first+"|time,feeder,kw|2027-05-14 06:00,F1,1.5", second+"|time,feeder,kw|2027-05-14 07:00,F1,2.5")
	}
	for first, second := range map[string]string{
		"Load report 20270104":          "Load report 20270105",
		"Load Mon 04 Jan 2027":          "Load Tue 05 Jan 2027",
		"Report ID: 2001":               "Report ID: 2002",
		"Rows: 96":                      "Rows: 92",
		"Total kWh,2001":                "Total kWh,1500",
		"Thu Dec 31 06:00:00 2026":      "Fri Jan 1 06:00:00 2027",
		"Report ID: 1041":               "Report ID: 1042",
		"Exported 2027-01-05 06:00 AM":  "Exported 2027-01-06 02:00 PM",
		"Period: 04.01.2027-05.01.2027": "Period: 05.01.2027-06.01.2027",
	} {
		require(t, read(first, second), read("Load", "Load"))
	}
	require(t, read("Substation 20270104", "Substation 20270105"), "!no column tells their series apart")
}

func TestTablesUnderBareTitlesDoNotMerge(t *testing.T) {
	for name, tables := range map[string][]string{
		"years":             underTitles("Scenario 2030", "Scenario 2040"),
		"years alone":       underTitles("2030", "2040"),
		"one year of rows":  underTitles("Plan 2027", "Plan 2040"),
		"bays":              underTitles("Bay Q2", "Bay Q3"),
		"versions":          underTitles("Plan v1", "Plan v2"),
		"years of the rows": {"Scenario 2030|time,kw|2030-05-14,1.5", "Scenario 2040|time,kw|2040-05-14,2.5"},
		"beside a meter":    {"Consumption|time,meter,kw|2027-05-14,m,1.5", "Generation|time,meter,kw|2027-05-15,m,2.5"},
		"a later row":       {"Harbour|time,feeder,kw|2027-05-14,a,1.5|2027-05-14,b,1.5", "Mill|time,feeder,kw|2027-05-15,b,2.5"},
	} {
		t.Run(name, func(t *testing.T) { require(t, readTogether(t, tables...), "!no column tells their series apart") })
	}
	years := readTogether(t, "Load 2025|time,kw|2025-05-14 06:00,1.5", "Load 2026|time,kw|2026-05-14 07:00,2.5")
	require(t, fmt.Sprint(strings.Count(years, "{"), years[0] == '!'), "1 false")
}

func TestTablesWhoseTitlesSeemToSayNothingDoNotMerge(t *testing.T) {
	for name, tables := range map[string][]string{"like months": underTitles("May", "June"), "no title": underTitles("Mill", "")} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "the tables merge", func(t *testing.T) {
				if got := readTogether(t, tables...); got[0] != '!' {
					t.Errorf("the tables merge into %s", got)
				}
			})
		})
	}
}

// readStacked skips the rows without a time in a file that has bars for line feeds, and A and B for two times.
func readStacked(t *testing.T, file string, labels map[string]string) string {
	cfg := piped(strings.NewReplacer("|A,", "\n2027-05-14 06:00,", "|B,", "\n2027-05-14 07:00,", "|", "\n").Replace(file))
	cfg.Mapping.SkipUntimed, cfg.Mapping.Labels = true, labels
	got, _ := delivered(t, cfg)
	return got
}

func TestStackedBlocksUnderBareTitlesDoNotMerge(t *testing.T) {
	for name, file := range map[string]string{
		"names":            "Harbour|time,kw|A,1.5|Mill|time,kw|B,2.5",
		"one header":       "time,kw|Harbour|A,1.5|Mill|B,2.5",
		"years":            "Scenario 2030|time,kw|A,1.5|Scenario 2040|time,kw|B,2.5",
		"like a statistic": "Harbour|time,kw|A,1.5|Peak Hill|time,kw|B,2.5",
		"beside a label":   "Harbour|time,feeder,kw|A,f,1.5|Mill|time,feeder,kw|B,f,2.5",
		"far above":        "Harbour|time,kw|A,1.5|Mill" + strings.Repeat("|", 300_000) + "|B,2.5",
	} {
		t.Run(name, func(t *testing.T) {
			require(t, readStacked(t, file, nil), "![--drop-label title")
			if got := readStacked(t, file, map[string]string{"title": ""}); !strings.HasSuffix(got, "} 06:00=1.5 07:00=2.5") {
				t.Errorf("the printed flag gives %s", got)
			}
		})
	}
}

func TestPagesTotalsAndFootersAreNoNewBlocks(t *testing.T) {
	for _, file := range []string{
		"Harbour|time,kw|A,1.5|Daily total,|Page 1 of 2|Harbour|time,kw|B,2.5", "Harbour|time,kw|A,1.5|Total,1.5|B,2.5|Confidential",
		"time,kw|,kW|A,1.5|time,kw|,kW|B,2.5", "Mill, May 2027|time,kw|A,1.5|Mill, June 2027|time,kw|B,2.5", "time,kw|A,1.5|,1.5|-----|B,2.5",
	} {
		require(t, readStacked(t, file, nil), `{__name__="kw"} 06:00=1.5 07:00=2.5`)
	}
	require(t, readStacked(t, "Harbour|time,meter,kw|A,m,1.5|Mill|B,n,2.5", nil), readStacked(t, "time,meter,kw|A,m,1.5|B,n,2.5", nil))
}

func TestStackedBlocksUnderLongTitlesDoNotMerge(t *testing.T) {
	for _, title := range []string{"Meter readings for feeder %s", "%s Substation"} {
		block := title + "\ntime,kw\n2027-05-14 0%d:00,1.5\n"
		cfg := piped(fmt.Sprintf(block+block, "Harbour", 6, "Mill", 7))
		cfg.Mapping.SkipUntimed = true
		got, _ := delivered(t, cfg)
		require(t, got, "!seems to say whose the next rows are")
	}
}
