package importer

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"
)

func TestCorrectionsMakeNoLabelOfAStatus(t *testing.T) {
	table := func(rows, repeated int) grid {
		return readings("time,meter,status,value", 2, rows, func(again, _ int, at string) string {
			return at + either(again == 0, ",m,measured,1.5", ",m,corrected,2.5")
		})[:1+rows+repeated]
	}
	for _, g := range []grid{table(12, 1), table(96, 24), table(960, 24), table(96, 60)} {
		for _, text := range []string{g.csv(), g.long()} {
			got, _ := delivered(t, piped(text))
			require(t, got, "!--drop-label status")
		}
	}
}

func TestRowsThatRunPastMidnightUnderOneDateRaiseADoubt(t *testing.T) {
	table := func(days, start int) grid {
		return readings("date,time,kw", days, 24, func(day, i int, _ string) string {
			return fmt.Sprintf("2027-05-%d,%02d:00,%d", 14+day, (start+i)%24, i)
		})
	}
	for _, days := range []int{1, 3} {
		cfg := piped(table(days, 6).csv())
		got, _ := delivered(t, cfg)
		require(t, got, "![--day-start 06:00")

		cfg = piped(table(days, 6).csv())
		cfg.Mapping.DayStart = new(6 * time.Hour)
		if got, _ = delivered(t, cfg); !strings.HasPrefix(got, `{__name__="kw"} 06:00=0`) || !strings.HasSuffix(got, "05:00=23") {
			t.Errorf("with the flag: %s", got)
		}
	}
	random := rand.New(rand.NewPCG(1, 2))
	want, _ := delivered(t, piped(table(1, 0).csv()))
	for range 200 {
		got, _ := delivered(t, piped(table(1, 0).shuffled(random).csv()))
		require(t, got, want)
	}
}

func TestADaysEndAboveItsNewestRowRaisesADoubt(t *testing.T) {
	for start, want := range map[int]string{1: "![--day-start 00:01", 6: "![--day-start 06:00"} {
		got, _ := delivered(t, piped(readings("date,time,kw", 2, 24, func(day, i int, _ string) string {
			return fmt.Sprintf("2027-05-%d,%02d:00,%d", 15-day, (start+23-i)%24, i)
		}).csv()))
		require(t, got, want)
	}
}

func TestDaysAndHoursMayEachBeInEitherOrder(t *testing.T) {
	table := func(dayStep, hourStep int) string {
		return readings("date,time,kw", 3, 24, func(day, i int, _ string) string {
			day, hour := 15+dayStep*(day-1), i*hourStep+23*(1-hourStep)/2
			return fmt.Sprintf("2027-05-%d,%02d:00,%d", day, hour, 100*day+hour)
		}).csv()
	}
	want, _ := delivered(t, piped(table(1, 1)))
	require(t, fmt.Sprint(strings.Count(want, ":00=")), "72")
	for _, steps := range [][2]int{{1, -1}, {-1, 1}, {-1, -1}} {
		got, _ := delivered(t, piped(table(steps[0], steps[1])))
		require(t, got, want)
	}
}

func TestAStateIsNoThingWhateverItsName(t *testing.T) {
	for name, cells := range map[string][2]string{
		"battery": {"charging", "discharging"}, "low_battery": {"false", "true"}, "panel": {"A", "B"}, "cell": {"2A41", "2A42"},
		"signal": {"Good", "weak"}, "has_sensor": {"true", "false"}, "charger": {"on", "off"},
	} {
		table := "time,device_id," + name + ",kw\n"
		for i := range 8 {
			table += fmt.Sprintf("2027-05-14 1%d:00,u1,%s,7%d.5\n", i, cells[i/2%2], i)
		}
		got, _ := delivered(t, piped(table))
		require(t, got, "!--label-column")
	}
}
