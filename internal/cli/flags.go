package cli

import (
	"fmt"
	"sort"
	"time"
	_ "time/tzdata" // --tz must work on machines without a zone database

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/httpapi/api"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// serverFlags are the flags of every command that talks to a cluster.
type serverFlags struct{ config fetch.Config }

func (f *serverFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringArrayVar(&f.config.Servers, "server", nil, "`URL` of a query server; repeat it to name spares (the token is read from $SLUICE_TOKEN)")
	flags.StringVar(&f.config.CAFile, "ca-file", "", "PEM `file` of the authority to trust for https (default $SLUICE_CA_FILE, or the system's)")
	flags.DurationVar(&f.config.RetryFor, "retry-for", fetch.DefaultRetryFor, "how long to keep trying while no server answers")
}

// settings sends notices to cmd's standard error, unless the command has another place for them.
func (f *serverFlags) settings(cmd *cobra.Command) fetch.Config {
	config := f.config
	if config.Notify == nil {
		config.Notify = func(message string) { cmd.PrintErrln("sluice:", message) }
	}
	return config
}

func (f *serverFlags) connect(cmd *cobra.Command) (*fetch.Client, error) {
	conn, err := fetch.New(f.settings(cmd))
	if err != nil {
		return nil, usagef("--server: %v", err)
	}
	return conn, nil
}

func (f *serverFlags) client(cmd *cobra.Command) (*client.Client, error) {
	c, err := client.New(client.Config(f.settings(cmd)))
	if err != nil {
		return nil, usagef("--server: %v", err)
	}
	return c, nil
}

// rangeFlags are the flags that give a range of time.
type rangeFlags struct{ start, end, day, zone string }

func (f *rangeFlags) register(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.start, "start", "", "first `time`, inclusive: RFC 3339 or Unix seconds")
	flags.StringVar(&f.end, "end", "", "last `time`, inclusive")
	flags.StringVar(&f.day, "day", "", "a `date` such as 2027-01-03, yesterday or today: from midnight up to, but without, the next")
	flags.StringVar(&f.zone, "tz", "", "time `zone` of --day, such as Europe/Oslo (default UTC)")
}

func (f *rangeFlags) given() bool { return *f != rangeFlags{} }

// resolve returns the range in Unix milliseconds, both ends inclusive.
func (f *rangeFlags) resolve(now time.Time) (start, end int64, err error) {
	switch {
	case f.day != "" && (f.start != "" || f.end != ""):
		return 0, 0, usagef("give either --day, or --start and --end")
	case f.day != "":
		if start, end, err = dayRange(f.day, f.zone, now); err != nil {
			return 0, 0, usagef("%v", err)
		}
		return start, end, nil
	case f.zone != "":
		return 0, 0, usagef("--tz goes with --day; --start and --end carry their own offsets")
	case f.start == "" || f.end == "":
		return 0, 0, usagef("a range is needed: --day, or --start and --end")
	}
	if start, err = api.ParseTime(f.start); err != nil {
		return 0, 0, usagef("--start: %v", err)
	}
	if end, err = api.ParseTime(f.end); err != nil {
		return 0, 0, usagef("--end: %v", err)
	}
	if end < start {
		return 0, 0, usagef("--end lies before --start")
	}
	return start, end, nil
}

func dayRange(day, zone string, now time.Time) (start, end int64, err error) {
	location, err := time.LoadLocation(zone)
	if err != nil {
		return 0, 0, fmt.Errorf("--tz: %w; names look like Europe/Oslo", err)
	}
	date := dateOf(now.In(location))
	switch day {
	case "today":
	case "yesterday":
		date = date.AddDate(0, 0, -1)
	default:
		if date, err = time.Parse(time.DateOnly, day); err != nil {
			return 0, 0, fmt.Errorf("--day: %q is not yesterday, today or a date such as 2027-01-03", day)
		}
	}
	start, end = firstInstant(date, location), firstInstant(date.AddDate(0, 0, 1), location)-1
	if end < start {
		return 0, 0, fmt.Errorf("--day: %s skipped %s", zone, day)
	}
	return start, end, nil
}

// dateOf returns the date on t's clock, as a midnight in UTC.
func dateOf(t time.Time) time.Time {
	return time.Date(t.Year(), t.Month(), t.Day(), 0, 0, 0, 0, time.UTC)
}

// firstInstant returns when date begins. Some zones change their clocks at
// midnight, which then comes twice or not at all, and time.Date may pick either side.
func firstInstant(date time.Time, location *time.Location) int64 {
	const span = 24 * 60 * 60 // no clock is a day from UTC
	seconds := sort.Search(2*span, func(i int) bool {
		return !dateOf(time.Unix(date.Unix()-span+int64(i), 0).In(location)).Before(date)
	})
	return (date.Unix() - span + int64(seconds)) * 1000
}
