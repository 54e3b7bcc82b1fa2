package cli

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/client"
)

func newSeriesCommand() *cobra.Command {
	var flags searchFlags
	cmd := &cobra.Command{
		Use:     "series --server URL --match SELECTOR",
		Short:   "List the series that a selector picks",
		Long:    "Prints each series' labels as a JSON object, one a line, in the order of an export.",
		Example: `  sluice series --server http://127.0.0.1:9400 --match 'grid_volts{region="north"}' --day yesterday`,
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if len(flags.match) == 0 {
				return usagef("--match is needed")
			}
			c, search, err := flags.resolve(cmd)
			if err != nil {
				return err
			}
			defer c.Close()
			return printList(cmd, c.FindSeries(cmd.Context(), search), flags.limit, printLabelSet)
		},
	}
	flags.register(cmd)
	return cmd
}

// printLabelSet prints a line of JSON. It also escapes the characters that JSON
// allows raw but that a terminal may obey.
func printLabelSet(w io.Writer, labels map[string]string) error {
	var line strings.Builder
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(labels); err != nil {
		return err
	}
	_, err := io.WriteString(w, steering.ReplaceAllStringFunc(line.String(), func(char string) string {
		return fmt.Sprintf(`\u%04x`, []rune(char)[0])
	}))
	return err
}

// steering matches DEL, the C1 controls and the marks that reorder text.
var steering = regexp.MustCompile(`[\x{7f}-\x{9f}\x{202a}-\x{202e}\x{2066}-\x{2069}]`)

// searchFlags are the flags of the commands that list series and labels.
type searchFlags struct {
	servers serverFlags
	period  rangeFlags
	match   []string
	limit   uint
}

func (f *searchFlags) register(cmd *cobra.Command) {
	f.servers.register(cmd)
	f.period.register(cmd)
	cmd.Flags().StringArrayVar(&f.match, "match", nil, "PromQL `selector`; repeat it for the union of several")
	cmd.Flags().UintVar(&f.limit, "limit", 0, "stop after this many `lines` (default all)")
}

func (f *searchFlags) resolve(cmd *cobra.Command) (*client.Client, client.Search, error) {
	search := client.Search{Match: f.match}
	if f.period.given() {
		start, end, err := f.period.resolve(time.Now())
		if err != nil {
			return nil, search, err
		}
		search.Start, search.End = time.UnixMilli(start), time.UnixMilli(end)
	}
	c, err := f.servers.client(cmd)
	return c, search, err
}

// printList prints up to limit items, or all if limit is 0.
func printList[T any](
	cmd *cobra.Command, items iter.Seq2[T, error], limit uint, printLine func(io.Writer, T) error,
) error {
	out, count := bufio.NewWriter(cmd.OutOrStdout()), uint(0)
	for item, err := range items {
		count++
		if err == nil && limit > 0 && count > limit {
			defer cmd.PrintErrf("sluice: stopped at --limit %d; there are more\n", limit)
			break
		}
		if err == nil {
			err = printLine(out, item)
		}
		if err != nil {
			return errors.Join(err, out.Flush())
		}
	}
	return out.Flush()
}
