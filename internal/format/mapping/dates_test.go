package mapping

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// lines returns a table with so many rows.
func lines(header string, n int, row func(i int) string) string {
	var text strings.Builder
	text.WriteString(header + "\n")
	for i := range n {
		text.WriteString(file(row(i)) + "\n")
	}
	return text.String()
}

// crowded returns a table that is ordered by time, in which the first row's time fills all the first rows.
func crowded(header string, rows ...string) string {
	const meters = 5000
	return lines("meter,"+header, meters+len(rows)-1, func(i int) string {
		return fmt.Sprintf("m%0500d,%s", min(i, meters-1), rows[max(i-meters+1, 0)])
	})
}

// expectLast is expect for the last sample, of which it compares the time and the value.
func expectLast(t *testing.T, text string, s settings, want string) {
	t.Helper()
	samples, err := read(text, s)
	got := fmt.Sprint("!", err)
	if err == nil {
		_, got, _ = strings.Cut(short(samples[len(samples)-1]), " ")
	}
	if cause, refused := strings.CutPrefix(want, "!"); got != want && (!refused || err == nil || !strings.Contains(got, cause)) {
		t.Errorf("%.100q gives %.400q; want %q", text, got, want)
	}
}

func TestFirstRowsAtMidnightDoNotChangeWhichColumnIsTheTime(t *testing.T) {
	const first, second = "2027-05-14 00:00:00,2027-05-14 00:15:00,1.5", "2027-05-14 00:15:00,2027-05-14 00:30:00,2.5"
	for header, want := range map[string]string{
		"timestamp,fetched,kw":           "14T00:15 2.5",
		"interval_start,interval_end,kw": "14T00:15 2.5",
		"HourUTC,HourDK,kw":              "14T00:15 2.5",
		"Tidspunkt,Hentet,kw":            "!--time-column Tidspunkt",
	} {
		expectLast(t, crowded(header, first, second), settings{}, want)
		expectLast(t, "meter,"+header+"\nm,"+first+"\nm,"+second, settings{}, want)
	}
	expectLast(t, "start,end,kw\n2027-05-14 00:00:00,2027-05-14 23:59:59,1", settings{}, "14T00:00 1")
	expectLast(t, crowded("a,b,kw", "T1,T1,1", "T1,T2,2"), settings{}, "!--time-column a")
	expectLast(t, crowded("timestamp,01:00,02:00", "2027-05-14 00:00,1,2", "2027-05-14 06:00,1,2"), settings{}, "!--value-column")
}

func TestATimeThatDiffersOnlyFromMeterToMeterDoesNotWinOverTheDate(t *testing.T) {
	text := lines("meter,Dato,Hentet,kw", 6, func(i int) string {
		return fmt.Sprintf("m%d,2027-05-1%d,2027-05-1%d 04:0%d:00,1.5", i%3, i/3, i/3+1, i)
	})
	expect(t, text, settings{}, short, "!--time-column Dato")
}

func TestReadingsThatLookLikeTimesAreReadings(t *testing.T) {
	for text, want := range map[string]string{
		"date,time,lifetime_wh|D,06:00,1200000000":          "lifetime_wh 14T06:00 1.2e+09",
		"Dato,Kl,lifetime_wh|D,06:00,1200000000":            "lifetime_wh 14T06:00 1.2e+09",
		"year,month,day,lifetime_wh|2027,5,14,1200000000":   "lifetime_wh 14T00:00 1.2e+09",
		"timestamp,realtime_load|T1,46000.5":                "realtime_load 14T06:00 46000.5",
		"date,realtime_price|D,42000":                       "realtime_price 14T00:00 42000",
		"interval_start,uptime|T1,400000000":                "uptime 14T06:00 4e+08",
		"timestamp,install_date,kw|T1,20190301,1":           "kw 14T06:00 1",
		"Dato,Kl,run_time,kw|D,06:00,400000000,1":           "!--time-column Dato --time-column Kl",
		"timestamp,serial_time,kw|T1,46521.25,1":            "kw 14T06:00 1",
		"timestamp,update_count|T1,45000|T2,45001|T2,45001": "update_count 14T06:00 45000|update_count 14T07:00 45001|update_count 14T07:00 45001",
	} {
		expect(t, file(text), settings{}, short, want)
	}
}

func TestAWrittenZoneIsReadWholeOrRefused(t *testing.T) {
	oslo := settings{Options: zone(t, "Europe/Oslo")}
	for name, want := range map[string]string{
		"Time (UTC−05:00)": "15:00", "Time (UTC–5)": "15:00", "Time (UTC+5.5)": "04:30", "Time (GMT+5,75)": "04:15",
		"Time (UTC+5.30)": "04:30", "Time UTC+10": "00:00", "Time (UTC+0100)": "09:00", "Time (UTC±0)": "10:00",
		"Time (UTC + 1h)": "09:00", "time_utc_2027": "10:00", "time_utc_1h": "10:00",
		"time_gmt_05_00": "!--tz", "time_utc5": "!--tz", "Time (UTC+5.2)": "!--tz",
	} {
		if want[0] != '!' {
			want = "14T" + want + " 1"
		}
		expectLast(t, name+";kw\n2027-05-14 10:00;1", settings{}, want)
	}
	expectLast(t, "time_gmt_05_00,kw\n2027-05-14 10:00,1", oslo, "14T08:00 1")

	for interval, want := range map[string]string{
		"10:00 - 11:00 UTC": "10:00", "10:00-11:00 UTC": "10:00", "10:00 to 2027-05-14 11:00-03:00": "13:00",
		"10:00 - 11:00 (CEST)": "08:00", "10:00 - 11:00 PM": "20:00", "11:00 - 12:00 PM": "09:00", "11:30 - 12:30 AM": "21:30",
		"10:00 AM - 11:00 PM": "08:00",
	} {
		expectLast(t, "time,kw\n2027-05-14 "+interval+",1", oslo, "14T"+want+" 1")
		expectLast(t, "date,time,kw\n2027-05-14,"+interval+",1", oslo, "14T"+want+" 1")
	}
	expectLast(t, "time,kw\n2027-05-14 10:00 - 11:00 CEST,1", settings{}, "!--tz")
	expectLast(t, "time,kw\n2027-03-28 01:45 - 03:00 CEST,1", oslo, "2027-03-28T00:45 1")

	expectLast(t, "time,kw\n2027-05-14 10:00-05:00,1\n2027-05-14 10:00-06:00,1\n2027-05-14 10:00-07:00,1", settings{}, "14T17:00 1")
	expectLast(t, "time,kw\n2027-05-14 06:00-08:00,1\n2027-05-14 08:00-09:00,1\n2027-05-14 09:00-12:00,1", settings{}, "14T09:00 1")
	expectLast(t, crowded("time,kw", "2027-05-14 04:00-05:00,1", "2027-05-14 05:00-05:00,1"), settings{}, "!may be an offset")
}

func TestOnlyOffsetsOfZonesAreTakenForOne(t *testing.T) {
	for text, want := range map[string]string{
		"time,avvik,kw|2027-05-14 06:00,+00:05,1":             "14T06:00 1",
		"time,clock_offset,kw|2027-05-14 06:00,+00:05,1":      "14T06:00 1",
		"time,avvik,zone,kw|2027-05-14 06:00,+00:00,+02:00,1": "14T04:00 1",
		"time,offset,kw|2027-05-14 06:00,+05:30,1":            "14T00:30 1",
	} {
		expectLast(t, file(text), settings{}, want)
	}
}

func TestOtherColumnsThatSayWhenAreUsedOrAskedAbout(t *testing.T) {
	const inOslo = "time,timezone,kw|2027-05-14 08:00,Europe/Oslo,1"
	for _, c := range []struct {
		text string
		Options
		want string
	}{
		{"date,time,x,kw|D,12:30,AM,1|D,1:30,PM,2", Options{}, "!--time-column x"},
		{"date,time,x,kw|D,12:30,AM,1|D,1:30,PM,2", Options{TimeColumns: []string{"x"}}, "kw 14T00:30 1|kw 14T13:30 2"},
		{"date,time,ampm,kw|D,12:30,AM,1|D,1:30,PM,2", Options{}, "kw 14T00:30 1|kw 14T13:30 2"},
		{"time,AM/PM,kw|2027-05-14 1:30,p.m.,1", Options{}, "kw 14T13:30 1"},
		{"date,hour,ampm,kw|D,13,PM,1|D,13,AM,1", Options{}, "!does not fit the hour 13"},
		{"date,shift,kw|2027-05-14 00:00,AM,1|2027-05-14 00:00,PM,2", Options{}, "kw,shift=AM 14T00:00 1|kw,shift=PM 14T00:00 2"},
		{"date,tz,kw|D,Europe/Oslo,1", Options{}, "kw,tz=Europe/Oslo 14T00:00 1"},
		{"time,pollutant,value|T1,PM,1", Options{}, "pollutant=PM 14T06:00 1"},
		{"date,hour,mins,kw|D,6,0,1|D,6,30,2", Options{}, "kw 14T06:00 1|kw 14T06:30 2"},
		{"date,hour,mins,kw|D,6,30,1", Options{}, "!--time-column mins"}, // it may be a duration
		{"date,hour,kw|D,0.00,1|D,0.50,1", Options{}, "!hours with a fraction"},
		{"date,hour,kw|D,0.40,1|D,0.50,2", Options{}, "kw 14T00:40 1|kw 14T00:50 2"},
		{"time,timezone,kw|2027-05-14 08:00,Eastern,1", Options{}, "!name the zone"},
		{"time,timezone,kw|2027-05-14 02:00,Eastern,1", zone(t, "America/New_York"), "kw,timezone=Eastern 14T06:00 1"},
		{"time,kw|1810274400,1", Options{DayStart: new(7 * time.Hour)}, "!is a Unix time"},
		{"time,kw|T1,1", Options{DayStart: new(7 * time.Hour)}, "!is for local times"},
		{"time,kw|2027-05-14T06:00+00:00,1", Options{DayStart: new(7 * time.Hour)}, "kw 15T06:00 1"},
		{inOslo, Options{}, "!--tz Europe/Oslo"},
		{inOslo, zone(t, "Europe/London"), "!--tz Europe/Oslo"},
		{inOslo, zone(t, "Europe/Berlin"), "kw,timezone=Europe/Oslo 14T06:00 1"},
		{inOslo, zone(t, "UTC"), "kw,timezone=Europe/Oslo 14T08:00 1"},
		{"time,timezone,kw|T1,Europe/Oslo,1", Options{}, "kw,timezone=Europe/Oslo 14T06:00 1"},
		{"date,time,kw|D,06:00,1|D,05:00,2", Options{DayStart: new(6 * time.Hour)}, "kw 14T06:00 1|kw 15T05:00 2"},
	} {
		expect(t, file(c.text), settings{Options: c.Options}, short, c.want)
	}
	expectLast(t, crowded("date,time,x,kw", "D,1:00,AM,1", "D,1:00,PM,1"), settings{}, "!--time-column x")
}

func TestOffsetsUnderAnUnknownNameAreAskedAbout(t *testing.T) {
	const late, ask = "time,forsinkelse,kw|2027-05-14 06:00,+02:00,1", "!--time-column forsinkelse"
	for _, c := range []struct {
		text string
		Options
		want string
	}{
		{late, Options{}, ask},
		{late, Options{TimeColumns: []string{"time"}}, ask},
		{late, zone(t, "Europe/London"), ask},
		{late, Options{TimeColumns: []string{"time", "forsinkelse"}}, "14T04:00 1"},
		{late, Options{Labels: map[string]string{"forsinkelse": ""}}, "14T06:00 1"},
		{"date,time,x,kw|D,06:00,+02:00,1", Options{}, "!--time-column x"},
		{"date,time,x,kw|D,06:00,+02:00,1", Options{TimeColumns: []string{"date", "time", "x"}}, "14T04:00 1"},
		{"time,x,kw|2027-05-14 06:00,+02:00,1", Options{TimeColumns: []string{"x"}}, "14T04:00 1"},
		{"time,x,kw|2027-05-14 06:00Z,+02:00,1", Options{}, "14T06:00 1"},
		{"time,x,kw|2027-05-14 06:00,UTC+02:00,1", Options{}, "14T04:00 1"},
		{"time,TZOffset,kw|2027-05-14 06:00,+02:00,1", Options{}, "14T04:00 1"},
		{"time,horizon,kw|2027-05-14 06:00,+02:00,1", Options{}, "!--drop-label horizon"},
	} {
		expectLast(t, file(c.text), settings{Options: c.Options}, c.want)
	}
	expectLast(t, crowded("time,forsinkelse,kw", "2027-05-14 06:00,+00:00,1", "2027-05-14 07:00,+01:00,1"), settings{}, ask)
}
