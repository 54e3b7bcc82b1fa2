package cli

import (
	"fmt"
	"math"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/httpapi/admin"
	"kestrelgrid.example/sluice/internal/model/series"
)

func newSettleCommand() *cobra.Command {
	var (
		servers     serverFlags
		name, value string
		timestamp   int64
	)
	cmd := &cobra.Command{
		Use:   "settle --server URL --series LABELS --timestamp MS [--value V]",
		Short: "Show or decide a sample on which the replicas disagree",
		Long: `If writers sent different values for one series and time, and a replica that held
the deciding vote is lost, nobody can know which value was saved. Exports then fail
and name the sample. Without --value, this shows what each replica holds. With it,
it saves that one of their values. It refuses to change a value that two replicas hold.
All three must be ready: wait for one that is away, or start it on an empty disk.`,
		Example: `  sluice settle --server http://127.0.0.1:40100 --series 'grid_volts{feeder="f1"}' --timestamp 1767225600000 --value 230.4`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			key, err := parseSeries(name)
			if err != nil {
				return usagef("--series: %v", err)
			}
			request := admin.SettleRequest{Series: key, Time: &timestamp}
			if cmd.Flags().Changed("value") {
				bits, err := parseSampleValue(value)
				if err != nil {
					return usagef(`--value: %q is not a number, NaN, +Inf, -Inf or "stale"`, value)
				}
				request.Bits = &bits
			}
			holdings, err := postAdmin[[]admin.Holding](cmd, &servers, admin.SettlePath, request)
			for _, h := range holdings {
				fmt.Fprintf(cmd.OutOrStdout(), "%s: %s\n", h.Node, describeHolding(h))
			}
			return err
		},
	}
	servers.register(cmd)
	cmd.Flags().StringVar(&name, "series", "", "all `labels` of the series, as the error gives them")
	cmd.Flags().Int64Var(&timestamp, "timestamp", 0, "the sample's time, in Unix `milliseconds`")
	cmd.Flags().StringVar(&value, "value", "", "the `value` to save: a number, NaN, +Inf, -Inf or stale")
	cobra.CheckErr(cmd.MarkFlagRequired("series"))
	cobra.CheckErr(cmd.MarkFlagRequired("timestamp"))
	return cmd
}

func parseSeries(text string) (series.Key, error) {
	matchers, err := parser.NewParser(parser.Options{}).ParseMetricSelector(text)
	if err != nil {
		return nil, err
	}
	var pairs []series.Label
	for _, m := range matchers {
		if m.Type != labels.MatchEqual {
			return nil, fmt.Errorf("%v does not give one value; use =", m)
		}
		pairs = append(pairs, series.Label{Name: m.Name, Value: m.Value})
	}
	return series.NewKey(pairs...)
}

func parseSampleValue(text string) (bits uint64, _ error) {
	if text == "stale" {
		return series.StaleNaN, nil
	}
	value, err := strconv.ParseFloat(text, 64)
	return series.Bits(value), err
}

func describeHolding(h admin.Holding) string {
	switch {
	case h.Error != "":
		return "unknown: " + h.Error
	case h.Bits == nil:
		return "nothing"
	case *h.Bits == series.ContestedNaN:
		return "contested"
	case *h.Bits == series.StaleNaN:
		return "stale"
	default:
		return strconv.FormatFloat(math.Float64frombits(*h.Bits), 'g', -1, 64)
	}
}
