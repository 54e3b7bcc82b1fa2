package cli

import (
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/spf13/pflag"

	"kestrelgrid.example/sluice/internal/base/timing"
	"kestrelgrid.example/sluice/internal/transfer/export"
	"kestrelgrid.example/sluice/internal/transfer/lake"
)

// derivedFlags say what is made from each day's export.
type derivedFlags struct {
	table, seriesOut string
	keep             string
	lake             lake.Lake
	period           string // as in lake.Night
}

func (f *derivedFlags) register(flags *pflag.FlagSet) {
	flags.StringVar(&f.table, "table", "",
		"also commit each --day, --month or --year to the Iceberg table at this `path` or s3://BUCKET/PREFIX; timestamps are then in microseconds")
	flags.StringVar(&f.keep, "table-keep", "",
		"the `duration` for which the table keeps a snapshot that a commit has replaced, and its files (default: as before, at first "+
			model.Duration(lake.DefaultKeep).String()+")")
	flags.StringVar(&f.seriesOut, "series-out", "",
		"also write parquet with a row for each series to this `folder`, which takes {day}, and with --part needs {part}; with --table, a second table")
}

// prepareDerived checks those flags, and gives c.job what they ask for.
func (c *exportCommand) prepareDerived(given func(flag string) bool) error {
	f := &c.derived
	unit, _ := c.query.times.period()
	switch {
	case given("table") && f.table == "" || given("series-out") && f.seriesOut == "":
		return usagef("--table and --series-out need a path")
	case given("table-keep") && f.table == "":
		return usagef("--table-keep goes with --table")
	case (f.table != "" || f.seriesOut != "") && given("parts"):
		return usagef("--parts only writes the plan, and takes no --table or --series-out")
	case f.table != "" && (isDated(f.table) || isDated(f.seriesOut)):
		return usagef("a table holds all days, so with --table neither it nor --series-out takes %s", unit.placeholder())
	case f.table == "" && f.seriesOut != "" && c.last > 1 && !unit.tellsApart(f.seriesOut):
		return usagef("--last needs %s in --series-out, or else --table", unit.placeholder())
	}
	if err := c.checkOwnList(); err != nil {
		return err
	}
	for flag, path := range map[string]string{"table": f.table, "series-out": f.seriesOut} {
		if _, err := c.expandPath(flag, path); err != nil {
			return err
		}
	}
	if given("table-keep") {
		keep, err := timing.ParseKeep(f.keep)
		if f.lake.Keep = &keep; err != nil {
			return usagef("--table-keep: %v", err)
		}
	}
	f.seriesOut = strings.ReplaceAll(f.seriesOut, partPlaceholder, strconv.Itoa(c.part))
	if unit != dayUnit {
		f.period = unit.name
	}
	f.lake.Link.Patience = c.servers.config.RetryFor
	c.job.Derived, c.job.Layout.Micros = f.of(c.day), f.table != ""
	return nil
}

// checkOwnList keeps an export of only some of a job's series from replacing the list of another part, or of the whole job.
func (c *exportCommand) checkOwnList() error {
	f, q := &c.derived, c.job.Query
	switch {
	case f.seriesOut == "" || f.table != "": // a table refuses any range of keys
	case c.isPart && !strings.Contains(f.seriesOut, partPlaceholder):
		return usagef("each part of a plan lists only its own series, so with --part, --series-out needs %s, as in series/%[1]s", partPlaceholder)
	case !c.isPart && len(q.After.Key)+len(q.Through) > 0:
		return usagef("--series-out takes no range of keys, since its list would pass for that of all series; split the job with --plan")
	}
	return nil
}

func (f *derivedFlags) of(day string) export.Derived {
	return export.Derived{Table: f.table, SeriesOut: fillDate(f.seriesOut, day), Date: day, Period: f.period, Lake: &f.lake}
}
