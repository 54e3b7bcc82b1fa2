package upload

import (
	"fmt"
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
		"Report ID: 1041":               "Report ID: 1042",
		"Exported 2027-01-05 06:00 AM":  "Exported 2027-01-06 02:00 PM",
		"Period: 04.01.2027-05.01.2027": "Period: 05.01.2027-06.01.2027",
	} {
		require(t, read(first, second), read("Load", "Load"))
	}
	require(t, read("Substation 20270104", "Substation 20270105"), "!no column tells their series apart")
}

func TestTablesUnderBareTitlesDoNotMerge(t *testing.T) {
	stacked := piped("Harbour\ntime,kw\n2027-05-14 06:00,1.5\nMill\ntime,kw\n2027-05-14 07:00,2.5\n")
	stacked.Mapping.SkipUntimed = true
	blocks, _ := delivered(t, stacked)
	for name, got := range map[string]string{"blocks": blocks, "years": readTogether(t, underTitles("Scenario 2030", "Scenario 2040")...)} {
		t.Run(name, func(t *testing.T) {
			knownbug.Expect(t, "the tables merge", func(t *testing.T) {
				if got[0] != '!' {
					t.Errorf("the tables merge into %s", got)
				}
			})
		})
	}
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
