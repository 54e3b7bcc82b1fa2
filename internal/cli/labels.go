package cli

import (
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
)

func newLabelsCommand() *cobra.Command {
	var flags searchFlags
	cmd := &cobra.Command{
		Use:   "labels --server URL [NAME]",
		Short: "List label names, or the values of one label",
		Long: `Prints the label names of all series, or of those that --match picks, one a line.
With NAME, prints that label's values. A text is quoted, as in a selector, if it
holds a character that cannot be shown or begins with a quotation mark.`,
		Example: `  sluice labels --server http://127.0.0.1:9400 __name__
  sluice labels --server http://127.0.0.1:9400 feeder --match '{region="north"}'`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			c, search, err := flags.resolve(cmd)
			if err != nil {
				return err
			}
			defer c.Close()
			texts := c.LabelNames(cmd.Context(), search)
			if len(args) == 1 {
				texts = c.LabelValues(cmd.Context(), args[0], search)
			}
			return printList(cmd, texts, flags.limit, printLabelText)
		},
	}
	flags.register(cmd)
	return cmd
}

func printLabelText(w io.Writer, text string) error {
	if strings.HasPrefix(text, `"`) || strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		text = strconv.Quote(text)
	}
	_, err := fmt.Fprintln(w, text)
	return err
}
