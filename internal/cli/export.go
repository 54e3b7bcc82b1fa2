package cli

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/transfer/export"
)

const (
	partPlaceholder = "{part}"
	maxLast         = 10_000
)

type exportCommand struct {
	servers serverFlags
	query   queryFlags
	derived derivedFlags
	job     export.Job

	shardWait time.Duration

	plan            string
	parts, part     int
	isPart          bool
	estimate, stats bool
	quiet           bool
	day             string // the date that {day} stands for
	last            int
	earlierDays     []export.Job // those of --last, the newest first
}

func newExportCommand() *cobra.Command {
	var c exportCommand
	cmd := &cobra.Command{
		Use: "export --server URL (--match SELECTOR | --query EXPR --step D) " +
			"(--day DATE | --month MONTH | --start T --end T | --all-time) [--out PATH]",
		Short: "Export series, and verify every sample",
		Long: `Export series, and verify every sample.

The last line on standard error is the trailer of the whole export, or the error.
The exit status is 0 if it is complete, 1 if it failed, 2 for wrong usage, and 3 if
it is partial. The output has its final name only once it is verified.`,
		Example: `  sluice export --server $URL --match '{plan="p07"}' --day yesterday --tz Europe/Oslo --out night/{day} --resume
  sluice export --server $URL --match '{plan="p07"}' --day yesterday --last 14 --if-changed --out s3://lake/night/{day} --in-cluster
  sluice export --server $URL --match grid_volts --day 2027-01-03 --step 1h --agg max --out peaks.csv.gz
  sluice export --server $URL --match kwh --year last --tz Europe/Oslo --step 1mo --agg sum --out energy.csv
` + queryExample + `
  sluice export --server $URL --match '{plan="p07"}' --day yesterday --plan job.json --parts 8
  sluice export --server $URL --plan job.json --part 3 --out parts/{part}`,
		RunE: c.run,
	}
	cmd.SetFlagErrorFunc(exportUsage)
	c.servers.register(cmd)
	c.query.register(cmd)
	c.derived.register(cmd.Flags())
	flags, job := cmd.Flags(), &c.job
	flags.StringVar(&job.Format, "format", "",
		"one of "+strings.Join(export.Formats(), ", ")+
			" (default: --out's extension, else parquet; ndjson on standard output)")
	flags.StringVar(&job.Out, "out", "",
		"`path` or s3://BUCKET/KEY of the file, or of the folder for parquet; {day}, {month} and {year} are those of the range, and {part} the number of --part "+
			"(default: standard output)")
	flags.BoolVar(&job.InCluster, "in-cluster", false,
		"have the query servers write the parquet files to --out s3://...")
	flags.StringVar(&job.Compression, "compression", "",
		"gzip, zstd or none, for ndjson and csv (default: by --out's extension, .gz or .zst)")
	flags.StringSliceVar(&job.LabelColumns, "label-columns", nil,
		"`labels` that get a column each in parquet, arrow and csv")
	flags.BoolVar(&job.PlainValues, "plain-values", false,
		"write parquet that fastparquet and Spark 3.3 to 4.1 can read; takes more CPU")
	flags.IntVar(&job.Layout.GroupRows, "row-group-rows", 0,
		"`rows` of a parquet row group; small ones let readers of a few series skip more (default about a million)")
	flags.IntVar(&job.NativeVersion, "native-version", 0,
		"`version` of a native file: 2 is smaller, and 1 is read by every release (default 2)")
	flags.BoolVar(&job.Resume, "resume", false, "go on from an unfinished run of the same command, if there is one")
	flags.BoolVar(&job.IfChanged, "if-changed", false,
		"write nothing if --out holds this export and the cluster still agrees with it; else write its stale files again")
	flags.IntVar(&c.last, "last", 1, "export this `number` of days, months or years that end with the one given, each to its own path")
	registerMinimum(cmd, &job.Minimum, "fail, and publish nothing,")
	flags.BoolVar(&job.Overwrite, "overwrite", false,
		"replace an export of another cluster or query, of a longer range of time, or from before a loss of data")
	flags.StringVar(&job.Name, "name", "",
		"`name` of a job that runs every day, under which the servers show its last success to Prometheus")
	flags.BoolVar(&c.quiet, "quiet", false,
		"print only errors, warnings of missing data or from the servers, and the trailer of a partial export")
	flags.IntVar(&job.Parallel, "parallel", 0,
		"do this many key ranges at once, spread over the servers (default 1; with --in-cluster, by their cores)")
	flags.DurationVar(&job.SplitAfter, "split-after", time.Second, "try one request for this `duration`, before --parallel cuts up the rest")
	flags.BoolVar(&job.Query.AllowPartial, "allow-partial", false,
		"leave out shards that have no quorum, and name them in the trailer")
	flags.BoolVar(&job.Query.AllowUnconfirmed, "allow-unconfirmed", false,
		"read shards that have no quorum from one surviving replica, and name them in the trailer; implies --allow-partial")
	flags.DurationVar(&c.shardWait, "shard-wait", stream.DefaultShardWait,
		"how long to wait for a shard's quorum; with --allow-unconfirmed the default is 3s")
	flags.BoolVar(&c.estimate, "estimate", false, "print the export's estimated size, and export nothing")
	flags.StringVar(&c.plan, "plan", "",
		"`file` that splits one job among several clients: --parts writes it, and --part reads it")
	flags.IntVar(&c.parts, "parts", 0, "write a --plan of this many parts, and export nothing")
	flags.IntVar(&c.part, "part", 0, "export this part of the --plan, counting from 0")
	flags.BoolVar(&c.stats, "stats", false, "print timings as JSON, before the trailer")
	formats := cobra.FixedCompletions(export.Formats(), cobra.ShellCompDirectiveNoFileComp)
	_ = cmd.RegisterFlagCompletionFunc("format", formats) // the flag exists
	return cmd
}

// run makes sure that the last line on standard error is the trailer or the error, whatever happens.
func (c *exportCommand) run(cmd *cobra.Command, args []string) error {
	stderr := cmd.ErrOrStderr()
	meter := newMeter(stderr, c.quiet)
	c.servers.config.Notify, c.job.Notify, c.job.Warn = meter.relay, meter.notify, meter.print
	if err := c.prepare(cmd, args); err != nil {
		return exportUsage(cmd, err)
	}
	defer c.job.Client.Close()

	var trailer result.Trailer
	err := c.settleLookback(cmd)
	if err == nil {
		err = c.settleShardCount(cmd)
	}
	if err == nil {
		err = c.settleScope(cmd)
	}
	switch {
	case err != nil:
	case c.estimate:
		err = c.printEstimate(cmd)
	case c.parts > 0:
		err = c.writePlan(cmd)
	default:
		trailer, err = meter.run(cmd.Context(), c.job, c.earlierDays...)
		if c.stats {
			fmt.Fprintf(stderr, "%s\n", meter.statistics())
		}
		if err == nil && c.job.Client.HasMetLoss() {
			meter.print("exports of that time exit with 3 until an operator runs sluice override --acknowledge")
		}
		if err == nil && (!c.quiet || trailer.Partial()) {
			fmt.Fprintf(stderr, "%s", trailer.Line())
		}
	}
	switch {
	case err != nil:
		failure := *fault.From(err)
		failure.Message = strings.TrimPrefix(err.Error(), failure.Node+": ")
		fmt.Fprintf(stderr, "%s", result.ErrorLine(&failure))
		return exitFailed
	case trailer.Partial(), c.job.Client.HasMetLoss() && !c.estimate:
		return exitPartial
	}
	return nil
}

func exportUsage(cmd *cobra.Command, err error) error {
	cmd.PrintErrf("sluice export: %v\nRun 'sluice export --help' for usage.\n%s",
		err, result.ErrorLine(fault.New(fault.BadRequest, "%v", err)))
	return exitUsage
}

// prepare turns the flags into c.job. Its errors are mistakes of usage.
func (c *exportCommand) prepare(cmd *cobra.Command, args []string) (err error) {
	given := cmd.Flags().Changed
	c.job.Query.AllowPartial = c.job.Query.AllowPartial || c.job.Query.AllowUnconfirmed
	unit, period := c.query.times.period()
	switch {
	case len(args) > 0:
		return usagef("%q belongs to no flag; a selector goes after --match, in quotes", args[0])
	case given("parts") && given("part") || given("plan") != (given("parts") || given("part")):
		return usagef("--plan goes with either --parts, to write it, or --part, to export one part")
	case given("parts") && (c.parts < 1 || c.parts > result.MaxParts):
		return usagef("--parts must be from 1 to %d", result.MaxParts)
	case given("parts") && (given("out") || given("after-time") || c.estimate):
		return usagef("--parts only writes the plan, and takes no --out, --after-time or --estimate")
	case given("parallel") && c.job.Parallel < 1:
		return usagef("--parallel must be from 1 to %d, or to %d with --in-cluster",
			export.MaxParallel, export.MaxTasks)
	case len(c.job.Name) > result.MaxJobName:
		return usagef("--name has %d bytes; the limit is %d", len(c.job.Name), result.MaxJobName)
	case given("out") && c.job.Out == "":
		return usagef("--out is empty; for standard output, leave it out or give -")
	case c.last < 1 || c.last > maxLast:
		return usagef("--last must be from 1 to %d", maxLast)
	case given("last") && (period == "" || !unit.tellsApart(c.job.Out) || given("plan") || c.estimate):
		return usagef("--last needs --%s, and %s in --out, and takes no --plan or --estimate", unit.name, unit.placeholder())
	case c.job.IfChanged && (given("parts") || c.estimate):
		return usagef("--if-changed takes no --parts or --estimate, which export nothing")
	case given("part"):
		err = c.readPart(given)
	default:
		err = c.readQuery(given)
	}
	if err != nil {
		return err
	}
	if given("shard-wait") {
		c.job.Query.ShardWait = &c.shardWait
	}
	undated := c.job
	c.job.Out, err = c.expandPath("out", c.job.Out)
	if err != nil {
		return err
	}
	if err := c.prepareDerived(given); err != nil {
		return err
	}
	c.chooseFormat()
	c.job.Stdout = cmd.OutOrStdout()
	checked := c.job
	if c.estimate && checked.Format != "none" { // which writes nothing, and so needs no --out
		checked.Out, checked.InCluster = cmp.Or(checked.Out, "estimate"), checked.InCluster && checked.Out != ""
	}
	if err := checked.Check(); err != nil {
		return err
	}
	if c.job.Client, err = c.servers.connect(cmd); err != nil {
		return err
	}
	return c.readEarlierDays(given, undated)
}

// readEarlierDays makes the other jobs of --last. undated still has the placeholders in its paths.
func (c *exportCommand) readEarlierDays(given func(flag string) bool, undated export.Job) (err error) {
	newest, _ := parseDate(c.day, time.Time{})
	unit, _ := c.query.times.period()
	for back := 1; back < c.last; back++ {
		job, query := c.job, c.query
		first := unit.add(newest, -back)
		query.times.setPeriod(first)
		if job.Query, err = query.resolve(given, time.Now()); err != nil {
			return err
		}
		job.Query.ShardWait = c.job.Query.ShardWait
		job.Out = fillDate(undated.Out, first.Format(time.DateOnly))
		job.Derived = c.derived.of(first.Format(time.DateOnly))
		c.earlierDays = append(c.earlierDays, job)
	}
	return nil
}

func (c *exportCommand) readQuery(given func(flag string) bool) (err error) {
	now := time.Now()
	c.query.AllowPartial, c.query.AllowUnconfirmed, c.query.isOneOfDays = c.job.Query.AllowPartial, c.job.Query.AllowUnconfirmed, c.last > 1
	if c.job.Query, err = c.query.resolve(given, now); err != nil {
		return err
	}
	c.day, c.job.DateZone = c.query.date(), c.query.dateZone()
	if unit, text := c.query.times.period(); c.day != "" && text != unit.present && c.job.Query.End >= now.UnixMilli() && !c.estimate {
		return usagef("--%s: %s has not ended, and an export of it would pass for the whole %[1]s; "+
			"--%[1]s %[3]s gives what there is so far", unit.name, text, unit.present)
	}
	c.plan, err = c.expandPath("plan", c.plan)
	return err
}

// expandPath checks the value of a flag that names a path to write, and fills in {day} and {part}.
func (c *exportCommand) expandPath(flag, path string) (string, error) {
	err := export.CheckPath(path)
	if flag != "plan" && s3.IsURL(path) {
		_, err = s3.Parse(path)
	}
	if err != nil {
		return "", usagef("--%s: %v", flag, err)
	}
	if c.day == "" && isDated(path) {
		return "", usagef("{day} in --%s needs --day, and {month} or {year} needs --month or --year", flag)
	}
	if !c.isPart && strings.Contains(path, partPlaceholder) {
		return "", usagef("%s in --%s needs --part", partPlaceholder, flag)
	}
	return strings.ReplaceAll(fillDate(path, c.day), partPlaceholder, strconv.Itoa(c.part)), nil
}

func (c *exportCommand) chooseFormat() {
	job := &c.job
	format, compression := export.Guess(job.Out)
	otherwise := "parquet"
	if !c.estimate && (job.Out == "" || job.Out == "-") {
		otherwise = "ndjson"
	}
	job.Format = cmp.Or(job.Format, format, otherwise)
	job.Compression = cmp.Or(job.Compression, compression)
	if job.Compression == "none" {
		job.Compression = ""
	}
}
