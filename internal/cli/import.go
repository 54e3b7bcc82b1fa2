package cli

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/base/cancelio"
	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
	"kestrelgrid.example/sluice/internal/transfer/upload"
)

const maxImportRequests = 256

type importFlags struct {
	server    serverFlags
	config    upload.Config
	set, drop []string
	zone      string
	dayStart  string
	dryRun    bool
}

func newImportCommand() *cobra.Command {
	var f importFlags
	cmd := &cobra.Command{
		Use:   "import --server URL FILE...",
		Short: "Write exports, or CSV, Parquet and Arrow tables, into a cluster",
		Long: `Import writes exports of any format, or tables in CSV, Parquet or Arrow, into a
cluster. All input is read and checked first, so a bad file saves nothing. A FILE may
be s3://BUCKET/KEY, or - for standard input. A folder, a prefix or a pattern stands for
all that it holds. Importing the same samples again is harmless. Where backups of one
cluster overlap, the one that began last decides. Where that is in doubt, import stops.

A table needs times, and one or more columns of readings, each of which becomes a
series. A column's role follows from a flag, its type or a known name. Where those
leave doubt, import stops and prints a command for each reading. A table is compared
with the cluster before any of it is saved. --dry-run shows the result and saves nothing.
Large tables, and exports from a pipe, need room in $TMPDIR.

Exit status: 0 complete, 1 failed, 2 wrong usage, 3 if the input was only a part of an
export, or all its samples had expired.`,
		Example: `  sluice import --server http://127.0.0.1:40100 night.parquet
  sluice import --dry-run --tz Europe/Oslo meters.csv
  sluice import --server http://127.0.0.1:40100 --label __name__=grid_volts --tz Europe/Oslo meters.csv`,
		Args: cobra.MinimumNArgs(1),
		RunE: f.run,
	}
	f.server.register(cmd)
	flags, config := cmd.Flags(), &f.config
	flags.BoolVar(&f.dryRun, "dry-run", false,
		"show the mapping, the first series, the counts and the range of times; save nothing")
	flags.StringArrayVar(&f.set, "label", nil, "set the label `name=value` on every series; may repeat")
	flags.StringArrayVar(&f.drop, "drop-label", nil, "leave out the label or the column `name`; may repeat")
	flags.StringVar(&config.Duplicates, "duplicates", upload.Fail,
		"for two values at one time in the input: `fail`, first or last")
	flags.StringVar(&config.Lost, "lost", upload.Fail,
		"for samples that a later backup lacks, where that need not be a deletion: `fail`, restore or skip")
	flags.BoolVar(&config.InOrder, "in-order", false,
		"the backups are named from the oldest to the newest; for those whose manifests show no order")
	flags.BoolVar(&config.Replace, "replace", false,
		"replace saved values at the same series and times; needs the admin token")
	flags.BoolVar(&config.NewSeries, "new-series", false,
		"a table's series are meant, even beside saved ones that differ only in a status or in a missing label")
	flags.IntVar(&config.Requests, "parallel", 16, "`number` of requests under way at once")
	flags.BoolVar(&config.Unchecked, "unchecked", false,
		"import an edited export, or JSON lines, without looking for a trailer")
	flags.BoolVar(&config.AllowPartial, "allow-partial", false, "accept an export with missing shards or parts, and exit with 3")
	f.registerTableFlags(cmd)
	return cmd
}

func (f *importFlags) registerTableFlags(cmd *cobra.Command) {
	flags, mapping, csv := cmd.Flags(), &f.config.Mapping, &f.config.CSV
	flags.StringArrayVar(&mapping.TimeColumns, "time-column", nil,
		"`name` of the column of times; give it twice for a date and a time of day or an hour, and again for AM and PM, or offsets")
	flags.StringArrayVar(&mapping.ValueColumns, "value-column", nil, "`name` of a column of readings; may repeat")
	flags.StringArrayVar(&mapping.LabelColumns, "label-column", nil,
		"`name` of a column of labels, and no others are; may repeat")
	flags.StringArrayVar(&mapping.ClockColumns, "clock-column", nil,
		"`name` of a column like 12:00 or H17 that holds one time of a row's day, as do those named like it; may repeat")
	flags.StringVar(&f.zone, "tz", "", "the `zone` of times that name none, such as Europe/Oslo (default UTC)")
	flags.StringVar(&f.config.RepeatedHour, "repeated-hour", upload.Fail,
		"for a local time that happens twice, if the order of rows doesn't tell: `fail`, first or last")
	flags.BoolVar(&mapping.IntervalEnd, "interval-end", false,
		"local times mark the end of an interval, which matters where the clocks change")
	flags.StringVar(&mapping.AfterDash, "after-dash", "",
		"for times like 04:00-08:00, if the rows don't tell: `end` of a range, or offset from UTC")
	flags.DurationVar(&mapping.Period, "period", 0,
		"`length` of the periods that a column counts from 1 each day, such as 30m")
	flags.StringVar(&f.dayStart, "day-start", "",
		"the `time` at which the day of a row's date begins, such as 06:00; earlier times belong to the next date")
	flags.StringVar(&mapping.Dialect.DateOrder, "date-order", "", "`dmy`, mdy or ymd, for dates like 01/02/2027")
	flags.StringVar(&mapping.Dialect.TimeUnit, "time-unit", "",
		"the `unit` of times that are numbers: s, ms, us, ns or excel")
	flags.StringVar(&mapping.Dialect.Decimal, "decimal", "",
		"the decimal `mark`, a point or a comma, for values like 1,234")
	flags.StringArrayVar(&mapping.Absent, "absent", nil, "`text` that stands for no reading, such as -9999; may repeat")
	flags.BoolVar(&mapping.SkipUntimed, "skip-untimed", false,
		"skip and count rows without a time, such as units and totals")
	flags.StringSliceVar(&csv.Header, "header", nil, "CSV: the `names` of the columns, for a file without a header")
	flags.StringVar(&csv.Encoding, "encoding", "",
		"CSV: the `name` of its encoding, such as windows-1252 (default UTF-8, or by its byte-order mark)")
}

func (f *importFlags) run(cmd *cobra.Command, paths []string) (err error) {
	if err := f.resolve(); err != nil {
		return err
	}
	cfg := f.config
	cfg.Paths, cfg.Stdin = paths, cancelio.Reader(cmd.Context(), cmd.InOrStdin())
	cfg.RetryFor = f.server.config.RetryFor
	cfg.Note = func(note string) { cmd.PrintErrln("sluice:", note) }
	if !f.dryRun || cmd.Flags().Changed("server") {
		if cfg.Cluster, err = f.server.connect(cmd); err != nil {
			return err
		}
		defer cfg.Cluster.Close()
	}
	if f.dryRun {
		return previewImport(cmd, cfg)
	}
	bar := newBar(cmd, false, "samples saved")
	cfg.Progress = func(samples int64) { _ = bar.Add64(samples) } // a bar that cannot be drawn fails no import
	report, err := upload.Run(cmd.Context(), cfg)
	_ = bar.Clear()
	if err != nil && report.Saved == 0 && !fault.Is(err, fault.Unavailable) && findRepository(cmd, paths[0], &f.server) != nil {
		return usagef("%s holds backups, which go in with `sluice restore --from`", paths[0])
	}
	if refusal, ok := fetch.RefusalOf(err); ok {
		reasons := strings.Join(refusal.Reasons, "\n")
		if !cfg.Replace {
			reasons += "\nWhere the cluster has another value, --replace overwrites it."
		}
		err = fault.New(fault.BadRequest, "the cluster has refused samples:\n%s", reasons)
	}
	return endImport(cmd, count(report.Saved, "sample")+" saved", report, err)
}

func previewImport(cmd *cobra.Command, cfg upload.Config) error {
	cfg.Note = func(note string) { fmt.Fprintln(cmd.OutOrStdout(), note) }
	preview, report, err := upload.DryRun(cmd.Context(), cfg)
	if err != nil {
		return endImport(cmd, "0 samples would be saved", upload.Report{}, err)
	}
	for _, first := range preview.First {
		fmt.Fprintf(cmd.OutOrStdout(), "%v starts at %s with %v\n", first.Key, utcText(first.Time), first.Value)
	}
	outcome := fmt.Sprintf("%s would be saved, in %d series", count(preview.Samples, "sample"), preview.Series)
	if preview.Samples > 0 {
		outcome += fmt.Sprintf(", from %s to %s", utcText(preview.MinTime), utcText(preview.MaxTime))
	}
	return endImport(cmd, outcome, report, nil)
}

// endImport ends every run with one line of counts.
func endImport(cmd *cobra.Command, outcome string, report upload.Report, err error) error {
	if report.Unconfirmed > 0 {
		outcome += fmt.Sprintf(", and %d more sent without an answer; importing again is safe", report.Unconfirmed)
	}
	var skipped []string
	for _, kind := range []struct {
		n           int64
		noun, cause string
	}{
		{report.Expired, "expired sample", " (the cluster keeps nothing before " + utcText(report.Cutoff) + ")"},
		{report.Superseded, "sample", " that a later backup covers"},
		{report.Absent, "empty cell", ""},
		{report.Duplicates, "duplicate", ""},
		{report.Untimed, "row", " without a time"},
	} {
		if kind.n > 0 {
			skipped = append(skipped, count(kind.n, kind.noun)+kind.cause)
		}
	}
	if skipped != nil {
		outcome += "; skipped " + english.WordSeries(skipped, "and")
	}
	if err != nil {
		return fmt.Errorf("%w\n%s", withCommands(cmd, err), outcome)
	}
	if _, err := fmt.Fprintln(cmd.OutOrStdout(), outcome); err != nil || !report.Partial {
		return err
	}
	return exitPartial
}

// count is english.Plural without its commas, since scripts read the number.
func count(n int64, noun string) string {
	return fmt.Sprint(n, " ", english.PluralWord(int(n), noun, ""))
}

func utcText(millis int64) string { return time.UnixMilli(millis).UTC().Format(time.RFC3339Nano) }

func (f *importFlags) resolve() (err error) {
	mapping := &f.config.Mapping
	if f.dayStart != "" {
		start, err := time.Parse("15:04", f.dayStart)
		if err != nil {
			return usagef("--day-start must be a time of day like 06:00")
		}
		mapping.DayStart = new(time.Duration(60*start.Hour()+start.Minute()) * time.Minute)
	}
	if err := cmp.Or(mapping.Validate(), f.config.CSV.Validate()); err != nil {
		return usagef("%v", err)
	}
	if n := f.config.Requests; n < 1 || n > maxImportRequests {
		return usagef("--parallel must be from 1 to %d", maxImportRequests)
	}
	choices := map[string]string{"duplicates": f.config.Duplicates, "repeated-hour": f.config.RepeatedHour}
	for flag, choice := range choices {
		if !slices.Contains([]string{upload.Fail, upload.First, upload.Last}, choice) {
			return usagef("--%s must be fail, first or last", flag)
		}
	}
	if !slices.Contains([]string{upload.Fail, upload.Restore, upload.Skip}, f.config.Lost) {
		return usagef("--lost must be fail, restore or skip")
	}
	if f.zone != "" {
		if mapping.Zone, err = time.LoadLocation(f.zone); err != nil {
			return usagef("--tz: %v; names look like Europe/Oslo", err)
		}
	}
	mapping.Labels = make(map[string]string)
	for _, name := range f.drop {
		mapping.Labels[name] = ""
	}
	for _, pair := range f.set {
		name, value, ok := strings.Cut(pair, "=")
		if !ok || name == "" {
			return usagef("--label %q is not of the form name=value", pair)
		}
		mapping.Labels[name] = value
	}
	return nil
}
