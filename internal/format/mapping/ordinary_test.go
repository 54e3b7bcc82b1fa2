package mapping

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestHoursThatGoRoundTheClockRunIntoTheNextDay(t *testing.T) {
	for _, columns := range [][]slotColumn{
		slotColumns(420, 1800, 60, func(minute int) string { return fmt.Sprint((minute/60-1)%24 + 1) }),
		slotColumns(360, 1740, 60, func(minute int) string { return fmt.Sprintf("H%02d", minute/60%24) }),
		slotColumns(60, 1440, 60, func(minute int) string { return fmt.Sprint(minute / 60 % 24) }),
	} {
		if readSlots(t, columns, Options{}) == nil {
			t.Errorf("%v raise no doubt", columns)
		}
		if err := readSlots(t, columns, Options{DayStart: new(time.Duration(columns[0].minute) * time.Minute)}); err != nil {
			t.Error(err)
		}
	}
}

func TestHoursUnderOtherNamesAreOneSeries(t *testing.T) {
	for _, format := range []string{"Hour Ending %d", "Stunde %d", "%d Uhr", "%d00", "%02d00h"} {
		columns := slotColumns(60, 1440, 60, func(minute int) string { return fmt.Sprintf(format, minute/60) })
		if err := readSlots(t, columns, Options{}); err != nil {
			t.Error(err)
		}
	}
}

func TestNumberedColumnsThatAreNoTimesStaySeries(t *testing.T) {
	for format, n := range map[string]int{"%d00m": 24, "%d00 Hz": 24, "string%d": 48, "flat %d": 48} {
		header := "date"
		for i := range n {
			header += "," + fmt.Sprintf(format, i+1)
		}
		samples, err := read(header+"\n2027-05-14"+strings.Repeat(",1.5", n), settings{})
		if err != nil || !strings.Contains(samples[n-1], "2027-05-14T00:00") {
			t.Errorf("%s gives %.100q, %v", format, samples, err)
		}
	}
}

func TestAnHourWithALetterIsNotLeftOut(t *testing.T) {
	table := func(third, cells string) string {
		header := "date,Hour 1,Hour 2," + third
		for hour := 4; hour <= 24; hour++ {
			header += fmt.Sprint(",Hour ", hour)
		}
		return header + "\n2027-05-14,1.5,1.5," + cells + strings.Repeat(",1.5", 21)
	}
	expectLast(t, table("Hour 3A,Hour 3B", "1.5,"), settings{}, `!"Hour 3A" seems to be a time of day too`)
	expectLast(t, table("Hour 3,Hour 3X", "1.5,1.5"), settings{}, "!--drop-label 'Hour 3X'")
	expectLast(t, table("Hour 3,Hour 3X", "1.5,"), settings{}, "15T00:00 1.5")
}

func TestRemarksAndTitlesAreNotTakenForRows(t *testing.T) {
	const both = "kw 14T06:00 1|kw 14T07:00 2"
	for text, want := range map[string]string{
		`time,kw,note|T1,1,"swapped, see the log,|2027-05-01"|T2,2,`:               both,
		`time,kw,note|T1,1,"visits:|2027-05-01, Ann|2027-05-09, Bob"|T2,2,`:        both,
		`time,kw,note|T1,1,"|T2,2|2027-05-15,3,"`:                                  "!a quote is not closed",
		`time,site,kw,note|T1,a,1,"|T2,a",2,x`:                                     "!line 2",
		"Name,A,B|X,1234567890,1|Y,1500012345678,2|Z,1634567890,3|time,value|T1,1": "value 14T06:00 1",
		"ts,a|1810274400,1|1810274460,1|1810274520,1|time,value|T1,1":              "!a second table",
	} {
		expect(t, file(text), settings{}, short, want)
	}
}

func TestGermanNamesOfZonesAreRead(t *testing.T) {
	text := "time,zeitzone,kw\n2026-10-25 02:00,MESZ,1\n2026-10-25 02:00,MEZ,2"
	expectLast(t, text, settings{Options: zone(t, "Europe/Berlin")}, "2026-10-25T01:00 2")
}
