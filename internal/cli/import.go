package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize/english"
	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/transfer/upload"
)

const maxImportRequests = 256

type importFlags struct {
	server    serverFlags
	config    upload.Config
	set, drop []string
	zone      string
}

func newImportCommand() *cobra.Command {
	var f importFlags
	cmd := &cobra.Command{
		Use:   "import --server URL FILE...",
		Short: "Write exports or CSV files into a cluster",
		Long: `Import writes exports of any format, or CSV files, into a cluster. Each file is read
to its end first, and an export is checked against its trailer, so a bad file saves
nothing. A FILE of - is standard input, which is checked as it goes. Importing the
same samples again is harmless.

A CSV file needs a header with the columns timestamp and value, and either a column
labels of JSON or a column for each label. Its delimiter, decimal mark and spelling
of times are taken from the file; where that leaves doubt, import asks for a flag.`,
		Example: `  sluice import --server http://127.0.0.1:40100 night.parquet
  sluice import --server http://127.0.0.1:40100 --label __name__=grid_volts --tz Europe/Oslo meters.csv`,
		Args: cobra.MinimumNArgs(1),
		RunE: f.run,
	}
	f.server.register(cmd)
	flags, dialect := cmd.Flags(), &f.config.Dialect
	flags.StringArrayVar(&f.set, "label", nil, "set the label `name=value` on every series; may repeat")
	flags.StringArrayVar(&f.drop, "drop-label", nil, "drop the label `name` from every series; may repeat")
	flags.IntVar(&f.config.Requests, "parallel", 16, "`number` of requests under way at once")
	flags.BoolVar(&f.config.Unchecked, "unchecked", false, "import an export that was edited, without comparing it with its trailer")
	flags.BoolVar(&f.config.AllowPartial, "allow-partial", false, "accept an export with missing shards, and exit with 3")
	flags.StringVar(&f.zone, "tz", "", "CSV: the `zone` of times that name none, such as Europe/Oslo (default UTC)")
	flags.StringVar(&dialect.DateOrder, "date-order", "", "CSV: `dmy` or mdy, for dates like 01/02/2027")
	flags.StringVar(&dialect.TimeUnit, "time-unit", "", "CSV: the `unit` of times that are numbers: s, ms, us or ns")
	flags.StringVar(&dialect.Decimal, "decimal", "", "CSV: the decimal `mark`, a point or a comma, for values like 1,234")
	flags.StringVar(&dialect.Encoding, "encoding", "", "CSV: the `name` of its encoding, such as windows-1252 (default UTF-8, or by its byte-order mark)")
	flags.StringVar(&dialect.TimeColumn, "time-column", "", "CSV: the `name` of the column of times")
	flags.StringVar(&dialect.ValueColumn, "value-column", "", "CSV: the `name` of the column of values")
	return cmd
}

func (f *importFlags) run(cmd *cobra.Command, paths []string) (err error) {
	if err := f.resolve(); err != nil {
		return err
	}
	cfg := f.config
	cfg.Paths, cfg.Stdin = paths, cmd.InOrStdin()
	cfg.Note = func(note string) { cmd.PrintErrln("sluice:", note) }
	bar := progressbar.NewOptions64(-1, progressbar.OptionSetWriter(cmd.ErrOrStderr()), progressbar.OptionSetVisibility(isTerminal(cmd.ErrOrStderr())),
		progressbar.OptionSetDescription("samples saved"), progressbar.OptionShowCount(), progressbar.OptionSetSpinnerChangeInterval(0),
		progressbar.OptionThrottle(100*time.Millisecond))
	cfg.Progress = func(samples int64) { _ = bar.Add64(samples) } // a bar that cannot be drawn fails no import
	if cfg.Cluster, err = f.server.connect(cmd); err != nil {
		return err
	}
	defer cfg.Cluster.Close()

	report, err := upload.Run(cmd.Context(), cfg)
	_ = bar.Clear()
	outcome := fmt.Sprintf("%d %s saved", report.Saved, english.PluralWord(int(report.Saved), "sample", ""))
	if report.Unconfirmed > 0 {
		outcome += fmt.Sprintf(", and %d more sent without an answer; importing again is safe", report.Unconfirmed)
	}
	if err != nil {
		return fmt.Errorf("%w\n%s", err, outcome)
	}
	if _, err := fmt.Fprintln(cmd.OutOrStdout(), outcome); err != nil || !report.Partial {
		return err
	}
	return exitPartial
}

func (f *importFlags) resolve() (err error) {
	if err := f.config.Dialect.Validate(); err != nil {
		return usagef("%v", err)
	}
	if n := f.config.Requests; n < 1 || n > maxImportRequests {
		return usagef("--parallel must be from 1 to %d", maxImportRequests)
	}
	if f.zone != "" {
		if f.config.Dialect.Zone, err = time.LoadLocation(f.zone); err != nil {
			return usagef("--tz: %v; names look like Europe/Oslo", err)
		}
	}
	f.config.Labels = make(map[string]string)
	for _, name := range f.drop {
		f.config.Labels[name] = ""
	}
	for _, pair := range f.set {
		name, value, ok := strings.Cut(pair, "=")
		if !ok || name == "" {
			return usagef("--label %q is not of the form name=value", pair)
		}
		f.config.Labels[name] = value
	}
	return nil
}
