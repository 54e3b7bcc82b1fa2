package importer

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/importer/mapping"
)

func TestEveryNumberIsSavedOrAccountedFor(t *testing.T) {
	const lost, second, both = "!can't be saved without a time", "!a second table may begin", `{__name__="kw"} 06:00=1.5 07:00=2.5`
	const ofMeter = `{__name__="kw",meter="a"} 00:00=1.5`
	for rows, want := range map[string]string{
		"date,meter,kw|2027-05-14,a,1.5|,b,2.5":                                                      lost,
		"date,meter,kw|2027-05-14,a,1.5|\"\"\"\",b,2.5":                                              lost,
		"date,meter,kw|2027-05-14,a,1.5|NaT,b,2.5":                                                   lost,
		"date,meter,kw|2027-05-14,min,1.5|,max,2.5":                                                  lost,
		"date,hour,kw|2027-05-14,1,1.5|,2,2.5":                                                       lost,
		"date,kw|2027-05-14,1.5|,2.5|,3.5":                                                           lost,
		"date,meter,kw|2027-05-14,a,1.5|,Total,9.5":                                                  ofMeter,
		"date,meter,kw|2027-05-14,a,1.5|,All meters,9.5":                                             ofMeter,
		"date,meter,kw|2027-05-14,a,1.5|Yhteensä,a,9.5":                                              ofMeter,
		"date,meter,kw|2027-05-14,a,1.5|,b,-9999":                                                    ofMeter,
		"time,kw|2027-05-14 06:00,1.5|,1.5|2027-05-14 07:00,2.5|,2.5|,4":                             both,
		"time,kw|2027-05-14 06:00,1.5|,1.7|2027-05-14 07:00,2.5":                                     lost,
		"time,kw|2027-05-14 06:00,1.5|\ufeff\"time\",\"kw\"|2027-05-14 07:00,2.5":                    both,
		"time,kw|2027-05-14 06:00,1.5|North, May|time,kw|2027-05-14 07:00,2.5":                       both,
		"time,kw|,kW|2027-05-14 06:00,1.5|time,kw|,kW|2027-05-14 07:00,2.5":                          both,
		"time,kw|,kW|2027-05-14 06:00,1.5|time,kw|,MW|2027-05-14 07:00,2.5":                          second,
		"time,kw|2027-05-14 06:00,1.5|Zeit,kvar|2027-05-14 07:00,2.5":                                second,
		",a_kw|2027-05-14 06:00,1.5|,b_kw|2027-05-14 07:00,2.5":                                      second,
		"date,meter,kw|,max,1.5|2027-05-14,last,2.5":                                                 lost,
		"date,meter,kw|2027-05-14,last,1.5|,max,1.5":                                                 lost,
		"date,meter,kw|2027-05-14,a,1.5|,Site Total,9.5":                                             lost,
		"date,meter,kw|2027-05-14,a,1.5|,a Total,1.5":                                                ofMeter,
		"date,meter,kw|2027-05-14,a,1.5|Invalid Date,a,2.5":                                          lost,
		"date,time,kw|2027-05-14,06:00,1.5|2027-05-14,07:00,2.5|2027-05-14,noon,3.5":                 lost,
		"time,kw|,0.5|2027-05-14 06:00,1.5|2027-05-14 07:00,2.5":                                     lost,
		"time,kw|,5|,6|2027-05-14 06:00,1.5|2027-05-14 07:00,2.5":                                    lost,
		"time,kw|,4.0|2027-05-14 06:00,1.5|2027-05-14 07:00,2.5":                                     both,
		"time,kw|,1001|2027-05-14 06:00,1.5|2027-05-14 07:00,2.5":                                    both,
		"time,kw|2027-05-14 06:00,1.5|keine Zeit,1.7|2027-05-14 07:00,2.5":                           lost,
		"time,kw|2027-05-14 06:00,1.5|Yhteensä,1.5|2027-05-14 07:00,2.5":                             both,
		"time,kw|2027-05-14 06:00,1.5|2027-05-14 07:00,2.5|,2.0":                                     lost,
		"time,kw|2027-05-14 06:00,1.5|2027-05-14 07:00,2.5|,4.09":                                    lost,
		"time,kw|2027-05-14 06:00,1.5|2027-05-14 07:00,2.5|,4.1":                                     both,
		"time,kw,note|2027-05-14 06:00,1.5,|2027-05-14 07:00,2.5,|,2,Mean|,2.5,Max|,4,Total for May": both,
		"time,kw,volts|2027-05-14 06:00,1.5,230.5|2027-05-14 07:00,2.5,231.5|,4,231":                 `{__name__="kw"} 06:00=1.5 07:00=2.5 {__name__="volts"} 06:00=230.5 07:00=231.5`,
		"time,101,Total|2027-05-14 06:00,1.5,2.5|Zeit,103,Total|2027-05-14 07:00,2.5,3.5":            second,
		"time,id,kw|2027-05-14 06:00,NULL,1.5|2027-05-14 07:00,NULL,2.5":                             both,
		"time,id,kw|2027-05-14 06:00,,1.5|2027-05-14 07:00,,2.5":                                     both,
		"time,1001|2027-05-14 06:00,1.5|Zeit,1002|2027-05-14 07:00,2.5":                              second,
		"time,kw|2027-05-14 06:00,1.5|2027-05-14 07:00,2.5|Exported by,the engineer":                 both,
	} {
		t.Run(rows, func(t *testing.T) {
			cfg := piped(strings.ReplaceAll(rows, "|", "\n"))
			cfg.Mapping = mapping.Options{SkipUntimed: true, Absent: []string{"All meters", "-9999"}, Labels: map[string]string{mapping.TitleLabel: ""}}
			got, _ := delivered(t, cfg)
			require(t, got, want)
		})
	}
}

func TestASecondHeaderIsSeenAcrossBlocks(t *testing.T) {
	var rows strings.Builder
	for i := range 40_000 {
		fmt.Fprintf(&rows, "%d,1.5\n", 1_800_000_000+i)
	}
	for between, want := range map[string]string{",60000": "", ",50000": "!without a time", "Zeit,kvar" + strings.Repeat("\n", 600_000): "!a second table"} {
		cfg := piped("time,kw\n" + rows.String() + between + "\n1900000000,1.5\n")
		cfg.Mapping = mapping.Options{SkipUntimed: true, Title: "*"}
		if got, _ := delivered(t, cfg); want != "" || got[0] == '!' {
			require(t, got[:min(len(got), 300)], want)
		}
	}
}

func TestAMarkerIsReadWithTheTablesDecimalMark(t *testing.T) {
	const kw = `{__name__="kw"} `
	for markers, want := range map[string]string{
		"9.999": "![--absent 9,999] [--absent 9999]", "9.999 9999": kw + "06:00=9.999 08:00=-999.9", "9.999 9,999": kw + "08:00=-999.9",
		"9,999": kw + "07:00=9999 08:00=-999.9", "-999.9": kw + "06:00=9.999 07:00=9999",
	} {
		cfg := piped("time;kw\n2027-05-14 06:00;9,999\n2027-05-14 07:00;9999\n2027-05-14 08:00;-999,9\n")
		cfg.Mapping.Absent = strings.Fields(markers)
		got, _ := delivered(t, cfg)
		require(t, got, want)
	}
}

func TestAnIDThatHasLostDigitsIsRefused(t *testing.T) {
	for _, id := range []string{"7,07058E+17", "7.07058e+17", "7E+17", "7.07058E17", "7.07058E+017"} {
		cfg := piped("time;meter;kw\n2027-05-14 06:00;" + id + ";1,5\n")
		cfg.Mapping.State(mapping.Label, "meter")
		got, _ := delivered(t, cfg)
		require(t, got, "!has lost digits")
	}
}

func TestTitlesInAnotherEncodingDiffer(t *testing.T) {
	dir := write(t, map[string]string{"a.csv": "H\xf8vik\ntime,kw\n2027-05-14 06:00,1.5\n", "b.csv": "H\xe5vik\ntime,kw\n2027-05-14 07:00,1.5\n"})
	for _, encoding := range []string{"", "utf-8"} {
		cfg := Config{Paths: []string{filepath.Join(dir, "a.csv"), filepath.Join(dir, "b.csv")}}
		cfg.Mapping.CSV.Encoding = encoding
		got, _ := delivered(t, cfg)
		require(t, got, "!their titles differ")
	}
}
