package mapping

import (
	"testing"
	"time"
)

func TestAColumnsNameGivesItsZone(t *testing.T) {
	oslo := settings{Options: zone(t, "Europe/Oslo")}
	const row = ";mw\n2026-07-01 10:00;41,5\n"
	for _, name := range []string{
		"HourUTC", "StampUTC", "Minutes5UTC", "UTCTime", "timestamputc", "TIMEUTC", "PeriodStartUtc", "time_utc_15min",
		"ISO8601 UTC", "DatetimeGMT", "Time (UTC+00:00)",
	} {
		expect(t, name+row, oslo, field(1), "2026-07-01T10:00:00Z")
	}
	for _, name := range []string{"Dutch time", "mgmt_time", "OutcomeTime", "Time (UTC+1)", "time_utc_plus_1"} {
		expect(t, name+row, oslo, field(1), "2026-07-01T08:00:00Z")
	}
	for name, want := range map[string]string{
		"Time (UTC+1)": "09:00", "Time GMT-05:00": "15:00", "time_utc_plus_0530": "04:30", "Dutch time": "10:00",
	} {
		expect(t, name+row, settings{}, field(1), "2026-07-01T"+want+":00Z")
	}
	for _, text := range []string{
		"HourDK;HourUTC;mw\n2026-07-01 12:00;2026-07-01 10:00;41,5\n",
		"Date;TimeUTC;mw\n2026-07-01;10:00;41,5\n",
		"Date;HourUTC;mw\n2026-07-01;10;41,5\n",
	} {
		expect(t, text, oslo, field(1), "2026-07-01T10:00:00Z")
	}
	oslo.Period = 30 * time.Minute
	expect(t, "DateUTC;period;mw\n2026-07-01;1;41,5\n2026-07-01;2;41,5\n", oslo, field(1),
		"2026-07-01T00:00:00Z|2026-07-01T00:30:00Z")
}
