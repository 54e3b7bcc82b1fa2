package upload

import (
	"fmt"
	"testing"
)

func TestTitlesInOneRunMayDifferOnlyInTheirPeriods(t *testing.T) {
	read := func(titles [2]string) string {
		return readTogether(t, titles[0]+"|time,kw|2027-05-14 06:00,1.5", titles[1]+"|time,kw|2027-05-14 07:00,2.5")
	}
	for _, titles := range [][2]string{
		{"Harbour Substation", "Mill Substation"}, {"Harbour", "Mill"}, {"Feeder 12 MW January 2027", "Feeder 12 kVAr January 2027"},
		{"Harbour Substation, Transformer 1", "Mill Substation, Transformer 1"},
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

func TestStackedBlocksUnderLongTitlesDoNotMerge(t *testing.T) {
	for _, title := range []string{"Meter readings for feeder %s", "%s Substation"} {
		block := title + "\ntime,kw\n2027-05-14 0%d:00,1.5\n"
		cfg := piped(fmt.Sprintf(block+block, "Harbour", 6, "Mill", 7))
		cfg.Mapping.SkipUntimed = true
		got, _ := delivered(t, cfg)
		require(t, got, "!seems to say whose the next rows are")
	}
}
