package cli

import (
	"fmt"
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
		Short: "Show a sample on each replica, or choose the value of a contested one",
		Long: `A cluster that was upgraded from format 1 may hold contested samples: writers sent
different values, and the replica with the deciding vote was lost. Exports then fail and
name the sample, and the log of the replica that did the upgrade has the rival values.

Without --value, this shows what each replica holds. With it, it saves that value. It
refuses to change a saved value; "sluice import --replace" does that.`,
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
	default:
		return series.DescribeBits(*h.Bits)
	}
}
