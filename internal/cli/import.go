package cli

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/base/cancelio"
	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/importer"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

const maxImportRequests = 256

type importFlags struct {
	server serverFlags
	config importer.Config
	table  tableFlags
	dryRun bool
	draft  string
	// stdinHead has the first whole lines of standard input, for trials. stdinIsCut says that it is not all.
	stdinHead  []byte
	stdinIsCut bool
}

func newImportCommand() *cobra.Command { return new(importFlags).command() }

func (f *importFlags) command() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "import --server URL FILE...",
		Short: "Write exports, or CSV, Parquet and Arrow tables, into a cluster",
		Long: `Import writes exports of any format, or tables in CSV, Parquet or Arrow, into a
cluster. All input is read and checked first, so a bad file saves nothing. A FILE may
be s3://BUCKET/KEY, or - for standard input. A folder, a prefix or a pattern stands for
all that it holds. Importing the same samples again is harmless. Where backups of one
cluster overlap, the one that began last decides. Where that is in doubt, import stops.

A table needs times, and one or more columns of readings, each of which becomes a
series. Its header and your flags or --mapping decide each column's role; cells can only
refuse. Then import stops, and prints a command for each way to read the table.
--dry-run shows the result and saves nothing, and with --draft it proposes a mapping.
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
	flags.StringVar(&f.draft, "draft", "", "with --dry-run: write a proposal for --mapping to this `file`, and show its result")
	flags.StringVar(&config.Lost, "lost", importer.Fail,
		"for samples that a later backup lacks, where that need not be a deletion: `fail`, restore or skip")
	flags.BoolVar(&config.InOrder, "in-order", false,
		"the backups are named from the oldest to the newest; for those whose manifests show no order")
	flags.BoolVar(&config.Replace, "replace", false,
		"replace saved values at the same series and times; needs the admin token, or a named one that can correct")
	flags.BoolVar(&config.NewSeries, "new-series", false,
		"a table's series are meant, even if --replace finds nothing to replace in them")
	flags.BoolVar(&config.AllowShift, "allow-shift", false, "--replace is meant, even if the cluster has the same values some hours earlier or later")
	flags.BoolVar(&config.Respell, "respell", false, "save a header like Meter as meter even if the cluster has it as Meter")
	flags.BoolVar(&config.AsRaw, "as-raw", false, "take as raw samples an export of steps, aggregates or a query, or a CSV export without its manifest")
	flags.IntVar(&config.Requests, "parallel", 16, "`number` of requests under way at once")
	flags.BoolVar(&config.Unchecked, "unchecked", false,
		"import an edited export, or JSON lines, without looking for a trailer")
	flags.BoolVar(&config.AllowPartial, "allow-partial", false, "accept an export with missing shards or parts, and exit with 3")
	f.table.register(flags)
	return cmd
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
	if slices.Contains(paths, importer.Stdin) {
		if cfg.Stdin, f.stdinHead, f.stdinIsCut, err = peekLines(cfg.Stdin); err != nil {
			return fmt.Errorf("standard input: %w", err)
		}
	}
	if f.draft != "" {
		return f.writeDraft(cmd, cfg)
	} else if f.dryRun {
		return f.preview(cmd, cfg)
	}
	bar := newBar(cmd, false, "samples saved")
	cfg.Progress = func(samples int64) { _ = bar.Add64(samples) } // a bar that cannot be drawn fails no import
	report, err := importer.Run(cmd.Context(), cfg)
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
	return f.end(cmd, count(report.Saved, "sample")+" saved", report, err)
}

func (f *importFlags) preview(cmd *cobra.Command, cfg importer.Config) error {
	cfg.Note = func(note string) { fmt.Fprintln(cmd.OutOrStdout(), note) }
	preview, report, err := importer.DryRun(cmd.Context(), cfg)
	if err != nil {
		return f.end(cmd, "0 samples would be saved", importer.Report{}, err)
	}
	for _, first := range preview.First {
		fmt.Fprintf(cmd.OutOrStdout(), "%v starts at %s with %v\n", first.Key, utcText(first.Time), first.Value)
	}
	outcome := fmt.Sprintf("%s would be saved, in %d series", count(preview.Samples, "sample"), preview.Series)
	if preview.Samples > 0 {
		outcome += fmt.Sprintf(", from %s to %s", utcText(preview.MinTime), utcText(preview.MaxTime))
	}
	return f.end(cmd, outcome, report, nil)
}

// end ends every run with one line of counts.
func (f *importFlags) end(cmd *cobra.Command, outcome string, report importer.Report, err error) error {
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
		return fmt.Errorf("%w\n%s", f.withCommands(cmd, err), outcome)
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

// resolve completes the configuration from the flags.
func (f *importFlags) resolve() (err error) {
	switch n := f.config.Requests; {
	case n < 1 || n > maxImportRequests:
		return usagef("--parallel must be from 1 to %d", maxImportRequests)
	case !slices.Contains([]string{importer.Fail, importer.Restore, importer.Skip}, f.config.Lost):
		return usagef("--lost must be fail, restore or skip")
	case f.draft != "" && !f.dryRun:
		return usagef("--draft saves no samples, and so goes with --dry-run")
	}
	f.config.Mapping, err = f.table.options()
	return err
}
