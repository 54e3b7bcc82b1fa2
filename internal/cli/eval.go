package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

type evalCommand struct {
	servers                        serverFlags
	times                          rangeFlags
	at, step, lookback, format     string
	labelColumns                   []string
	limit                          uint
	timeout, shardWait             time.Duration
	allowPartial, allowUnconfirmed bool
}

func newEvalCommand() *cobra.Command {
	var c evalCommand
	cmd := &cobra.Command{
		Use:   "eval --server URL EXPR [--time T | --start T --end T --step D]",
		Short: "Evaluate one PromQL query, and print its answer",
		Long: `Evaluates a PromQL query now, at --time, or at each --step of a range. The answer is
printed as it comes, so only the exit status shows that it is whole. For an answer with a
checksum, which goes on after a failure, use "sluice export --query".

Exit status: 0 complete, 1 failed, 2 wrong usage, 3 partial.`,
		Example: `  sluice eval 'topk(3, grid_voltage_volts)'
  sluice eval 'sum by (region) (grid_active_power_kilowatts)' --start -1h --step 5m --format csv --label-columns region`,
		Args: func(_ *cobra.Command, args []string) error {
			if len(args) != 1 {
				return usagef("give one PromQL expression in single quotes, such as 'sum(kw)'; there are %d", len(args))
			}
			return nil
		},
		RunE: c.run,
	}
	c.servers.register(cmd)
	c.times.register(cmd)
	flags := cmd.Flags()
	flags.Lookup("end").Usage += " (default now)"
	_ = flags.MarkHidden("all-time") // the flag exists
	flags.StringVar(&c.at, "time", "", "evaluate at this `time`, which is written as for --start (default now)")
	flags.StringVar(&c.step, "step", "", "evaluate every `duration` of the range, such as 60s")
	flags.StringVar(&c.lookback, "lookback", "", "how far a selector looks back for a series' newest sample, a `duration` (default: the cluster's)")
	flags.StringVar(&c.format, "format", "table", "`table`, csv, or json as Prometheus's API gives it")
	flags.StringSliceVar(&c.labelColumns, "label-columns", nil, "`labels` that get a column each in csv")
	flags.UintVar(&c.limit, "limit", 0, "stop after this many `series` (default all)")
	flags.DurationVar(&c.timeout, "timeout", 2*time.Minute, "give up after this `duration`; 0 means never")
	flags.BoolVar(&c.allowPartial, "allow-partial", false, "leave out shards that have no quorum, name them, and exit with 3")
	flags.BoolVar(&c.allowUnconfirmed, "allow-unconfirmed", false, "read those shards from one surviving replica; implies --allow-partial")
	flags.DurationVar(&c.shardWait, "shard-wait", stream.DefaultShardWait, "how long to wait for a shard's quorum; with --allow-unconfirmed the default is 3s")
	return cmd
}

func (c *evalCommand) run(cmd *cobra.Command, args []string) error {
	request, err := c.request(args[0], cmd.Flags().Changed)
	if err != nil {
		return err
	}
	conn, err := c.servers.connect(cmd)
	if err != nil {
		return err
	}
	defer conn.Close()
	ctx := cmd.Context()
	if c.timeout > 0 { // the client's own, since a server's timeout would be tried again elsewhere
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, c.timeout, fmt.Errorf("no whole answer came within %v; ask for less, or give a longer --timeout", c.timeout))
		defer cancel()
	}
	answer, err := c.print(ctx, conn, request, cmd.OutOrStdout())
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	for _, info := range answer.Infos {
		cmd.PrintErrln("sluice:", fault.Printable(info))
	}
	for i, warning := range answer.Warnings {
		answer.Warnings[i] = fault.Printable(warning)
	}
	if conn.Heed(answer.Warnings); answer.IsPartial() || conn.HasMetLoss() {
		return exitPartial
	}
	return nil
}

func (c *evalCommand) print(ctx context.Context, conn *fetch.Client, request fetch.Request, to io.Writer) (answer fetch.Evaluation, err error) {
	out := bufio.NewWriterSize(to, 64<<10)
	if c.format == "json" {
		if answer, err = conn.Evaluate(ctx, request, out, nil); err == nil {
			err = out.WriteByte('\n')
		}
		return answer, errors.Join(err, out.Flush())
	}
	zone, _ := time.LoadLocation(c.times.zone) // request has checked it
	var rows rowPrinter = newTablePrinter(out, zone)
	if c.format == "csv" {
		rows = &csvPrinter{out: out, labels: c.labelColumns}
	}
	answer, err = conn.Evaluate(ctx, request, nil, rows.print)
	return answer, errors.Join(err, rows.end(err == nil), out.Flush())
}

// request returns what the command line asks for. Its errors are mistakes of usage.
func (c *evalCommand) request(expr string, given func(flag string) bool) (fetch.Request, error) {
	if _, err := selector.ParseExpr(promql.Parser, expr); err != nil {
		return fetch.Request{}, usagef("%.1000v", err)
	}
	switch {
	case !slices.Contains([]string{"table", "csv", "json"}, c.format):
		return fetch.Request{}, usagef("--format is %.40q, and not table, csv or json", c.format)
	case given("label-columns") && c.format != "csv":
		return fetch.Request{}, usagef("--label-columns goes with --format csv")
	case c.timeout < 0 || c.shardWait < 0:
		return fetch.Request{}, usagef("--timeout and --shard-wait cannot be negative")
	}
	form := url.Values{"query": {expr}, "timeout": {"0"}}
	set := func(name string, wanted bool, value string) {
		if wanted {
			form.Set(name, value)
		}
	}
	set("tz", c.times.zone != "", c.times.zone)
	set("lookback_delta", c.lookback != "", c.lookback)
	set("limit", c.limit > 0, strconv.FormatUint(uint64(c.limit), 10))
	set("allow_partial", c.allowPartial, "true")
	set("allow_unconfirmed", c.allowUnconfirmed, "true")
	set("shard_wait", given("shard-wait"), fmt.Sprint(c.shardWait.Milliseconds(), "ms"))
	_, stepErr := parseMillis("step", c.step)
	_, lookbackErr := parseMillis("lookback", c.lookback)
	path, err := c.setTimes(form, given("time"))
	return fetch.Form(path, form), cmp.Or(stepErr, lookbackErr, err)
}

// setTimes adds the time or the range to a form, and returns the path that takes it.
func (c *evalCommand) setTimes(form url.Values, hasTime bool) (path string, _ error) {
	times, now := c.times, time.Now()
	switch isRange := times != (rangeFlags{zone: times.zone}); {
	case isRange && hasTime:
		return "", usagef("give either --time, or a range with --step")
	case isRange != (c.step != ""):
		return "", usagef("a range needs both --step and --start, --day or --month")
	case times.allTime:
		return "", usagef("--all-time has too many steps; use sluice export --query")
	case !isRange:
		zone, location, err := times.loadZone()
		if err != nil || !hasTime { // the server's clock then says what now is
			return "/api/v1/query", err
		}
		at, _, err := parseTime(c.at, now.In(location), zone)
		if err != nil {
			return "", usagef("--time: %v", err)
		}
		form.Set("time", result.FormatTime(at))
		return "/api/v1/query", nil
	case times.start != "":
		times.end = cmp.Or(times.end, "now")
	}
	start, end, err := times.resolve(now)
	form.Set("start", result.FormatTime(start))
	form.Set("end", result.FormatTime(end))
	form.Set("step", c.step)
	return "/api/v1/query_range", err
}
