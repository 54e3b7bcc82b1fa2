package main

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/dev/bench"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func (r *runner) export() *cobra.Command {
	var s bench.Export
	cmd := r.command("export", "Time `sluice export`, with each role's CPU and memory", &s, func() error { return nil })
	cmd.Flags().StringVar(&s.Format, "format", "none", "the export's format")
	cmd.Flags().IntVar(&s.Parallel, "parallel", 0, "the export's --parallel")
	cmd.Flags().BoolVar(&s.Discard, "discard", false, "send the output to the null device, and not to files in $TMPDIR")
	cmd.Flags().BoolVar(&s.Cold, "cold", false, "drop the storage nodes' files from the page cache before each run")
	return cmd
}

func (r *runner) faults() *cobra.Command {
	var (
		s            bench.Faults
		roles, kinds []string
	)
	cmd := r.command("faults", "Hurt nodes during a full-speed export, and time the client's pauses", &s, func() error {
		var roleErr, kindErr error
		if s.InCluster {
			r.config.Prepare = s.Prepare
		}
		if roles == nil && s.InCluster {
			roles = []string{"storage", "worker"}
		} else if roles == nil {
			roles = []string{"storage", "leaf", "mid"}
		}
		s.Roles, roleErr = among("--role", roles, topology.Storage, topology.Leaf, topology.Mid, topology.Root, topology.Worker)
		s.Kinds, kindErr = among("--fault", kinds, bench.Kill, bench.Stop, bench.Slow)
		return errors.Join(roleErr, kindErr,
			require(s.Count > 0, "--count must be 1 or more"),
			require(s.From >= 0 && s.From < bench.LastFaultAt, "--from must be from 0 to below 0.9"),
		)
	})
	cmd.Flags().StringSliceVar(&roles, "role", nil,
		"`roles` to hurt: storage, leaf, mid, root, worker (default: all that carry the export, but the root)")
	cmd.Flags().BoolVar(&s.InCluster, "in-cluster", false, "have the workers write the export as Parquet, to a sink")
	cmd.Flags().StringSliceVar(&kinds, "fault", []string{"kill", "stop"}, "`kinds` of fault: kill, stop, or slow (a tenth of the speed, for a whole export)")
	cmd.Flags().IntVar(&s.Count, "count", 50, "repeat the export until there have been this many faults")
	cmd.Flags().Float64Var(&s.From, "from", 0.01, "`share` of each export that passes before its first fault")
	cmd.Flags().DurationVar(&s.Interval, "interval", 2*time.Second, "time between faults")
	cmd.Flags().DurationVar(&s.Hold, "hold", 5*time.Second, "how long a node stays stopped or dead")
	return cmd
}

func (r *runner) crowd() *cobra.Command {
	var s bench.Crowd
	cmd := r.command("crowd", "Run many slow clients, and time other work beside them", &s, func() error {
		_, err := among("--format", []string{s.Format}, "native", "ndjson")
		return errors.Join(err, require(s.Clients > 0 && s.Probes > 0 && s.Rate > 0, "--clients, --probes and --rate must be above 0"))
	})
	cmd.Flags().IntVar(&s.Clients, "clients", 50, "number of slow clients")
	cmd.Flags().StringVar(&s.Format, "format", "native", "their format: native or ndjson")
	cmd.Flags().Float64Var(&s.Rate, "rate", 1e6, "each one's bytes a second")
	cmd.Flags().DurationVar(&s.Duration, "duration", 15*time.Second, "how long to measure")
	cmd.Flags().IntVar(&s.Probes, "probes", 300, "number of small queries, and of small writes, in that time")
	cmd.Flags().BoolVar(&s.Export, "export", false, "also time a full-speed export, alone and beside them")
	return cmd
}

func (r *runner) cancel() *cobra.Command {
	var s bench.Cancel
	cmd := r.command("cancel", "Cancel exports at random moments, and see what stays behind", &s, func() error {
		return require(s.Queries > 0 && s.Wave > 0 && s.Within > 0, "--queries, --wave and --within must be above 0")
	})
	cmd.Flags().IntVar(&s.Queries, "queries", 10_000, "number of exports to cancel")
	cmd.Flags().IntVar(&s.Wave, "wave", 25, "how many run at once")
	cmd.Flags().DurationVar(&s.Within, "within", 100*time.Millisecond, "the longest that one runs")
	return cmd
}

func (r *runner) small() *cobra.Command {
	var s bench.Small
	cmd := r.command("small", "Time ten-series queries, and the CPU of the idle cluster", &s, func() error {
		return require(s.Requests > 0 && s.Idle > 0, "--queries and --idle must be above 0")
	})
	cmd.Flags().IntVar(&s.Requests, "queries", 300, "number of queries")
	cmd.Flags().DurationVar(&s.Idle, "idle", 10*time.Second, "how long to watch the idle cluster")
	return cmd
}

func (r *runner) devices() *cobra.Command {
	var s bench.Devices
	cmd := r.command("devices", "Time queries for one device's hour, from one client and from many", &s, func() error {
		return errors.Join(
			require(s.Clients > 0 && s.Duration > 0, "--clients and --duration must be above 0"),
			require(s.Endpoint == "export" || s.Endpoint == "query_range", "--endpoint must be export or query_range"),
		)
	})
	cmd.Flags().StringVar(&s.Endpoint, "endpoint", "query_range", "query_range or export")
	cmd.Flags().IntVar(&s.Clients, "clients", 64, "number of clients at once")
	cmd.Flags().DurationVar(&s.Duration, "duration", 5*time.Second, "how long to time one client, and then all")
	return cmd
}

func (r *runner) writes() *cobra.Command {
	var s bench.Writes
	cmd := r.command("write", "Time remote write, as backfill or as live traffic", &s, func() error {
		return errors.Join(
			require(s.Series > 0 && s.Writers > 0, "--series and --writers must be 1 or more"),
			require(s.LiveMinutes == 0 || s.LiveMinutes >= 2 && s.LiveMinutes <= 1440, "--live-minutes must be from 2 to 1440"),
			require(!s.Export || s.LiveMinutes > 0, "--export needs --live-minutes"),
		)
	})
	cmd.Flags().Int64Var(&s.Series, "series", 500_000, "number of series")
	cmd.Flags().IntVar(&s.Writers, "writers", 20, "number of connections")
	cmd.Flags().Int64Var(&s.LiveMinutes, "live-minutes", 0, "send this many minutes, one after the other (default: a day, a series at a time)")
	cmd.Flags().BoolVar(&s.Export, "export", false, "keep exporting the first minute while the others are written")
	return cmd
}

func (r *runner) compare() *cobra.Command {
	var s bench.Compare
	cmd := r.command("compare", "Export the same stored day from Sluice, victoria-metrics and prometheus", &s, func() error {
		_, err := among("--format", []string{s.Format}, "none", "ndjson", "csv")
		return errors.Join(err, require(len(r.config.Match) == 0, "compare exports every series, and takes no --match"))
	})
	cmd.Flags().StringVar(&s.Format, "format", "none", "none (each system's fastest binary format), ndjson or csv")
	cmd.Flags().IntVar(&s.Parallel, "parallel", 1, "number of requests to split each export into")
	return cmd
}

func (r *runner) promql() *cobra.Command {
	return r.command("promql", "Time six PromQL queries on a stored day, beside victoria-metrics", new(bench.PromQL), func() error {
		return require(len(r.config.Match) == 0, "promql has its own selectors, and takes no --match")
	})
}

func (r *runner) grafana() *cobra.Command {
	var s bench.Grafana
	cmd := r.command("grafana", "Time dashboards' lists and queries, beside VictoriaMetrics and its cluster", &s, func() error {
		_, err := among("--cases", s.Cases, bench.GrafanaCases()...)
		if err == nil && len(s.Peers) > 0 {
			_, err = among("--peers", s.Peers, bench.GrafanaPeers()...)
		}
		return errors.Join(err, require(s.Users > 0 && s.Rate >= 0, "--users must be above 0, and --rate must not be negative"))
	})
	cmd.Flags().StringSliceVar(&s.Cases, "cases", bench.GrafanaCases(), "the `cases` to time")
	cmd.Flags().StringSliceVar(&s.Peers, "peers", bench.GrafanaPeers(), "the `systems` to time too, if they are on PATH")
	cmd.Flags().IntVar(&s.Users, "users", 30, "number of users, who never pause")
	cmd.Flags().DurationVar(&s.Duration, "duration", 3*time.Second, "how long to time each case on each system")
	cmd.Flags().Float64Var(&s.Rate, "rate", 0, "write so many samples a second meanwhile, and ask about the newest minutes")
	cmd.Flags().BoolVar(&s.Cold, "cold", false, "time one user's first view after a restart, from an empty page cache")
	return cmd
}

func (r *runner) years() *cobra.Command {
	var s bench.Years
	cmd := r.command("years", "Time questions about many days, beside VictoriaMetrics", &s, func() error {
		_, err := among("--cases", s.Cases, bench.YearCases()...)
		return errors.Join(err, require(s.Rate >= 0, "--rate must not be negative"))
	})
	cmd.Flags().StringSliceVar(&s.Cases, "cases", bench.YearCases(), "the `cases` to time")
	cmd.Flags().Float64Var(&s.Rate, "rate", 0, "write so many samples a second meanwhile")
	cmd.Flags().BoolVar(&s.Cold, "cold", false, "ask each question once, after a restart and from an empty page cache")
	return cmd
}

// among converts a flag's values, which must be some of those allowed.
func among[T ~string](flag string, values []string, allowed ...T) ([]T, error) {
	var chosen []T
	for _, value := range values {
		if !slices.Contains(allowed, T(value)) {
			return nil, fmt.Errorf("%s %q is none of %q", flag, value, allowed)
		}
		chosen = append(chosen, T(value))
	}
	return chosen, require(len(chosen) > 0, flag+" needs a value")
}

func (r *runner) archive() *cobra.Command {
	s := new(bench.Archive)
	cmd := r.command("archive", "Archive the stored days, read them from a distant store, and attach them to a new cluster", s, func() error {
		r.config.Prepare = s.Prepare
		return require(0 <= s.LeastDelay && s.LeastDelay <= s.MostDelay, "--least-delay must be from 0 to --most-delay")
	})
	cmd.Flags().DurationVar(&s.LeastDelay, "least-delay", 30*time.Millisecond, "the least that is added to each request")
	cmd.Flags().DurationVar(&s.MostDelay, "most-delay", 100*time.Millisecond, "the most that is added to each request")
	cmd.Flags().IntVar(&s.AttachShards, "attach-shards", 0, "also attach all days to a new cluster of so many shards")
	return cmd
}
