package mapping

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestALabelOfAMAndPMKeepsItsSeriesApart(t *testing.T) {
	table := func(name, when string) string {
		return fmt.Sprintf("time,%s,value\n%s,AM,1\n%[2]s,PM,2", name, when)
	}
	const morning = "2027-05-14 06:00"
	for _, name := range []string{"shift", "country"} {
		expect(t, table(name, morning), settings{}, short, fmt.Sprintf("%s=AM 14T06:00 1|%[1]s=PM 14T06:00 2", name))
	}
	for want, o := range map[string]Options{
		"!--label-column team":                  {},
		"team=AM 14T06:00 1|team=PM 14T06:00 2": {LabelColumns: []string{"team"}},
		"value 14T06:00 1|value 14T18:00 2":     {TimeColumns: []string{"time", "team"}},
	} {
		expect(t, table("team", morning), settings{Options: o}, short, want)
	}
	expect(t, table("team", "2027-05-14"), settings{Options: Options{TimeColumns: []string{"team"}}}, short, "!none has times of day")
	three := settings{Options: Options{TimeColumns: []string{"a", "b", "c"}}}
	expect(t, file("a,b,c,kw|D,6,30,1"), three, short, "!--time-column is given once")
}

func TestAZoneThatCannotBeReadNeedsTheFlag(t *testing.T) {
	london := settings{Options: zone(t, "Europe/London")}
	for _, name := range []string{"Time (EST)", "MTU (CET/CEST)", "datetime_ept", "Time (GMT/BST)", "Time (Europe/London)", "TimePT"} {
		expectLast(t, name+",kw\n2027-05-14 10:00,1", settings{}, "!--tz")
		expectLast(t, name+",kw\n2027-05-14 10:00,1", london, "14T09:00 1")
		expectLast(t, name+",kw\n2027-05-14T10:00:00Z,1", settings{}, "14T10:00 1")
		expectLast(t, name+",kw\n2027-05-14,1", settings{}, "14T00:00 1")
	}
	for text, want := range map[string]string{
		"date_et_heure,kw|2027-05-14 10:00,1":           "14T10:00 1",
		"Time (UTC-5 EST),kw|2027-05-14 10:00,1":        "14T15:00 1",
		"time,timezone,kw|2027-05-14 10:00,-5,1":        "!--tz",
		"time,tz,kw|2027-05-14 10:00,5.5,1":             "!--tz",
		"time,utcOffset,kw|2027-05-14 10:00,60,1":       "!--tz",
		"time,timezone,kw|2027-05-14 10:00,0,1":         "14T10:00 1",
		"time,timezone,kw|T1,3600,1":                    "14T06:00 1",
		"date (EST),01:00,02:00|2027-05-14,1.5,2.5":     "!--tz",
		"date,Hour (CET),kw|2027-05-14,10:00,1":         "!--tz",
		"time_gmt_05_00,kw|2027-05-14 10:00:00-05:00,1": "14T15:00 1",
	} {
		expectLast(t, file(text), settings{}, want)
	}
	expectLast(t, "time,timezone,kw\n2027-05-14 10:00,1,1", london, "14T09:00 1")
}

func TestALengthAfterUTCIsNoOffset(t *testing.T) {
	for name, want := range map[string]string{
		"Time UTC 10 min": "10:00", "time_utc_5_minutes": "10:00", "Time UTC - 10 min": "10:00", "Time UTC+1 seconds": "09:00",
	} {
		expectLast(t, name+",kw\n2027-05-14 10:00,1", settings{}, "14T"+want+" 1")
	}
	expectLast(t, "Time UTC 10 min,kw\n2027-05-14 10:00,1", settings{Options: zone(t, "Europe/Oslo")}, "14T10:00 1")
}

// numbered returns a table of one day, with the names and cells repeated for the numbers 1 to n.
func numbered(names, cells string, n int) string {
	header := "date"
	for i := range n {
		header += "," + fmt.Sprintf(names, i+1)
	}
	return header + "\n2027-05-14" + strings.Repeat(","+cells, n)
}

func TestNumberedSensorsAndFlagsAreNoPeriods(t *testing.T) {
	for _, n := range []int{24, 48, 96} {
		expectLast(t, numbered("temp%d", "1.5", n), settings{}, "14T00:00 1.5")
		expectLast(t, numbered("V%d", "1.5", n), settings{}, "14T00:00 1.5")
	}
	for _, names := range []string{"H%02[1]d,V%02[1]d", "H%02[1]d,Q%02[1]d", "%[1]d:00,Q%[1]d:00"} {
		expectLast(t, numbered(names, "1.5,V", 24), settings{}, "15T00:00 1.5")
	}
}

func TestCellsOfABatteryAreNoPeriods(t *testing.T) {
	for _, name := range []string{"cell%d", "Module%d", "panel_%d"} {
		expectLast(t, numbered(name, "1.5", 96), settings{}, "14T00:00 1.5")
	}
}

func TestOnlyWhatIsSpeltLikeAZoneNeedsTheFlag(t *testing.T) {
	for want, names := range map[string][]string{
		"!--tz":      {"Time (WAT)", "Time WEST", "Time (WIB)", "time_nst", "Time (IST)", "time_ist", "EST Time", "timeEst", "TIME [ART]"},
		"14T10:00 1": {"Est. time", "Time (est.)", "est_time", "Zeit (Ist)", "zeit_ist", "Time (GMT)", "READ_DT", "TIME_START", "Time OUT"},
	} {
		for _, name := range names {
			expectLast(t, name+",kw\n2027-05-14 10:00,1", settings{}, want)
		}
	}
}

func TestANumberedZoneIsComparedWithTheFlag(t *testing.T) {
	for _, c := range []struct{ zone, fitting, other, want string }{
		{"America/New_York", "-5 -4 240 -14400 -0400 0", "-8 1 420", "14T14:00 1"},
		{"Asia/Kolkata", "5.5 5.30 330 -330 530", "5 6", "14T04:30 1"},
	} {
		table := func(number string) string { return "time,timezone,kw\n2027-05-14 10:00," + number + ",1" }
		flags := settings{Options: zone(t, c.zone)}
		flags.ValueColumns, flags.LabelColumns = []string{"kw"}, []string{}
		for number := range strings.FieldsSeq(c.fitting) {
			expectLast(t, table(number), flags, c.want)
		}
		for number := range strings.FieldsSeq(c.other) {
			expectLast(t, table(number), flags, "!--drop-label timezone")
		}
	}
}

func TestPeriodsAreComparedWithTheZonesOfTheirRows(t *testing.T) {
	table := func(header, zone string) string { return file(header + ",kw|D,2," + zone + "2|D,1," + zone + "1") }
	in := func(name string) settings {
		s := settings{Options: zone(t, name)}
		s.Period = time.Hour
		return s
	}
	noZone := settings{Options: Options{Period: time.Hour}}
	for text, refusal := range map[string]string{
		table("date,period,utc_offset", "+02:00,"):    "!--tz Europe/Oslo",
		table("date,period,tz", "CEST,"):              "!CEST",
		table("date,period,timezone", "Europe/Oslo,"): "!add --tz Europe/Oslo",
	} {
		expectLast(t, text, noZone, refusal)
		expectLast(t, text, in("Europe/London"), refusal)
		expectLast(t, text, in("Europe/Oslo"), "13T22:00 1")
	}
	expectLast(t, table("Date (CET),period", ""), noZone, "!--tz")
	expectLast(t, table("date,period,utc_offset", "+00:00,"), noZone, "14T00:00 1")
	const autumn = "date,period,offset,kw\n2027-10-31,1,+01:00,1\n2027-10-31,25,+00:00,1"
	expectLast(t, autumn, in("Europe/London"), "2027-10-31T23:00 1")
}

func TestLabelsAreWatchedAfterTheFirstRows(t *testing.T) {
	text := crowded("site,time,kw", "north,2027-05-14 06:00,1.5")
	expectLast(t, text+"m,south,2027-05-14 07:00,2.5", settings{}, "14T07:00 2.5")
	expectLast(t, text+"n,OK,2027-05-14 07:00,2.5", settings{}, "14T07:00 2.5")
	expectLast(t, text+"m,,2027-05-14 07:00,2.5", settings{}, "14T07:00 2.5")
	expectLast(t, text+"m,fault,2027-05-14 07:00,2.5", settings{}, "!may belong to another series")
	expectLast(t, text+",north,2027-05-14 07:00,2.5", settings{}, "!may belong to another series")
}
