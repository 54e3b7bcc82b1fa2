package importer

import (
	"fmt"
	"testing"
	"time"
)

func TestTheEndOfARangeIsReadOrRefused(t *testing.T) {
	const unreadable = "!is a range whose end can't be read"
	for text, want := range map[string]string{
		"2026-11-13 1:00 - 2:00 p.m.":                     "13:00",
		"Nov 13, 2026, 11:00 – 12:00 p.m.":                "11:00",
		"2026-11-13 1:00 UTC - 2:00 PM UTC":               "13:00",
		"2026-11-13 10:30 - 11:00+01:00":                  "09:30",
		"2026-11-13 - 2026-11-14 00:00+01:00":             "23:00",
		"13.11.2026 10:30 - 11:00 Uhr":                    "10:30",
		"13.11.2026 10:30 - 13.11. 11:00":                 "10:30",
		"13.11.2026 10:30 - 14.11.2026":                   "10:30",
		"2026-11-13 10:30:00–11:00:00":                    "10:30",
		"2026-11-13 10:30 - 11:00 (UTC+01:00)":            unreadable,
		"13/11/2026 10:30:00 - 13/11/2026 11:00:00 GMT+1": unreadable,
		"13.11.2026 10:30 - 13.11.2026 11:00 (CET/CEST)":  "![--tz Europe/Oslo]",
		"13.11.2026 - 14.11.2026 (CET)":                   unreadable,
		"2026-11-13 10:30 - 11:00 Europe/Oslo":            unreadable,
		"2026-11-13 10:30 - UTC+01:00":                    unreadable,
		"2026-11-13T10:30:00–05:00":                       "!is not a known spelling",
	} {
		if want[0] != '!' {
			want = `{__name__="kw"} ` + want + "=4.5"
		}
		t.Run(text, func(t *testing.T) {
			got, _ := delivered(t, piped(fmt.Sprintf("time,kw\n%q,4.5\n", text)))
			require(t, got, want)
		})
	}
}

func TestARangeMayNameBothSeasonsOfItsZone(t *testing.T) {
	cfg := pipedIn(t, "Europe/Oslo", "time,kw\n13.01.2026 10:30 - 13.01.2026 11:00 (CET/CEST),1.5\n13.07.2026 10:30 - 13.07.2026 11:00 (CET/CEST),2.5\n")
	got, _ := delivered(t, cfg)
	require(t, got, `{__name__="kw"} 09:30=1.5 08:30=2.5`)
}

func TestRangesThatOverlapAreNotTakenForOffsets(t *testing.T) {
	for _, test := range []struct{ zone, first, second, want string }{
		{"UTC", "2026-10-25 01:00-02:00", "2026-10-25 02:00-02:00", "![--after-dash end]"},
		{"UTC", "2026-11-16 08:00-10:00", "2026-11-17 09:00-11:00", "![--after-dash end]"},
		{"Europe/Oslo", "2026-11-16 18:00-08:00", "2026-11-17 19:00-08:00", "![--after-dash end]"},
		{"America/Los_Angeles", "2026-11-16 18:00-08:00", "2026-11-17 19:00-08:00", `{__name__="kw"} 02:00=1.5 03:00=2.5`},
		{"UTC", "2026-11-16 04:00-05:00", "2026-11-16 06:00-05:00", `{__name__="kw"} 09:00=1.5 11:00=2.5`},
	} {
		got, _ := delivered(t, pipedIn(t, test.zone, "time,kw\n"+test.first+",1.5\n"+test.second+",2.5\n"))
		require(t, got, test.want)
	}
}

func TestATieInTheRepeatedHourIsNoStepBack(t *testing.T) {
	cfg := func(choice string) Config {
		cfg := pipedIn(t, "Europe/London", "time,kw\n2026-10-25 00:30,1.5\n2026-10-25 01:00,2.5\n2026-10-25 01:00,3.5\n2026-10-25 01:30,4.5\n2026-10-25 02:00,5.5\n")
		cfg.Mapping.RepeatedHour = choice
		return cfg
	}
	for choice, want := range map[string]string{
		"": "![--repeated-hour rows]", "first": "![--repeated-hour rows]", "rows": `{__name__="kw"} 23:30=1.5 00:00=2.5 01:00=3.5 01:30=4.5 02:00=5.5`,
	} {
		got, _ := delivered(t, cfg(choice))
		require(t, got, want)
	}
}

func pipedIn(t *testing.T, zone, text string) Config {
	location, err := time.LoadLocation(zone)
	if err != nil {
		t.Fatal(err)
	}
	cfg := piped(text)
	cfg.Mapping.Zone = location
	return cfg
}

func TestALongDashMayBeTheSignOfAnOffset(t *testing.T) {
	const offsets = "time,kw\n2026-11-13T04:30–05:00,1.5\n2026-11-13T10:30–05:00,2.5\n"
	got, _ := delivered(t, piped(offsets))
	require(t, got, "![--after-dash end]")
	stated := piped(offsets)
	stated.Mapping.AfterDash = "end"
	for _, cfg := range []Config{stated, piped("time,kw\n2026-11-13 04:30–05:00,1.5\n2026-11-13 10:30–11:00,2.5\n")} {
		got, _ = delivered(t, cfg)
		require(t, got, `{__name__="kw"} 04:30=1.5 10:30=2.5`)
	}
}

func TestARegistersCodeIsNoRange(t *testing.T) {
	for _, code := range []string{"1-0:1.8.0", "1-1:2.8.0", "7-0:3.0.0", "1-0:32.24.0"} {
		got, _ := delivered(t, piped("date;meter;"+code+"\n13.11.2026;m;1,5\n14.11.2026;m;2,5\n"))
		require(t, got, fmt.Sprintf(`{__name__=%q,meter="m"} 00:00=1.5 00:00=2.5`, code))
	}
}

func TestAZoneWithAReversedSignIsNoOffset(t *testing.T) {
	const text = "Time (Etc/GMT-1),kw\n2026-11-13 10:30,1.5\n"
	got, _ := delivered(t, piped(text))
	require(t, got, "!--tz")
	got, _ = delivered(t, pipedIn(t, "Etc/GMT-1", text))
	require(t, got, `{__name__="kw"} 09:30=1.5`)
}

func TestTheOffsetOfAnEndDoesNotReachAcrossAChangeOfTheClocks(t *testing.T) {
	for _, test := range []struct{ zone, text, want string }{
		{"Europe/Oslo", "2026-03-29 01:45 - 03:00 +0200", "00:45"},
		{"Europe/Oslo", "2026-10-25 02:45 - 02:00 +0100", "00:45"},
		{"Europe/Oslo", "2026-10-25 02:00 - 02:00 +0100", "00:00"},
		{"Europe/Oslo", "2026-10-25 02:45 - 03:00 +0200", "00:45"},
		{"Europe/Oslo", "2026-10-25 02:15 - 02:30 +0100", "01:15"},
		{"Europe/Oslo", "2026-10-25 01:45 - 02:00 +0100", "00:45"}, // winter time all year
		{"Europe/Oslo", "2026-03-28 06:00 - 06:00 +0200", "05:00"},
		{"Europe/Oslo", "2026-03-01 - 2026-04-01 00:00+02:00", "23:00"},
		{"Europe/Oslo", "2026-01-01 - 2027-01-01 00:00+01:00", "23:00"},
		{"Europe/London", "2026-10-25 01:45 - 01:00 GMT", "00:45"},
		{"Europe/London", "2026-10-25 00:00 - 04:00 UTC", "00:00"},
		{"Etc/GMT-2", "2026-03-29 01:45 - 03:00 +0200", "23:45"},
		{"UTC", "2026-03-29 01:45 - 03:00 +0200", "![--tz Europe/Oslo] [--tz '+02:00']"},
		{"UTC", "2026-11-01 01:45 - 01:00 -0500", "![--tz America/New_York]"},
	} {
		if test.want[0] != '!' {
			test.want = `{__name__="kw"} ` + test.want + "=1.5"
		}
		t.Run(test.text, func(t *testing.T) {
			got, _ := delivered(t, pipedIn(t, test.zone, "time,kw\n"+test.text+",1.5\n"))
			require(t, got, test.want)
		})
	}
}

func TestAFixedOffsetIsNotMovedByTheClocks(t *testing.T) {
	const text = "time,kw\n2026-10-24 20:00 - 00:00 +01:00,1.5\n2026-10-25 00:00 - 04:00 +01:00,2.5\n"
	for zone, want := range map[string]string{"Europe/Oslo": "![--tz '+01:00']", "Etc/GMT-1": `{__name__="kw"} 19:00=1.5 23:00=2.5`} {
		got, _ := delivered(t, pipedIn(t, zone, text))
		require(t, got, want)
	}
}
