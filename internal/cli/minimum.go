package cli

import (
	"errors"
	"strconv"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/format/files"
)

// registerMinimum adds --min-series and --min-samples. Below either, the command does what consequence says.
func registerMinimum(cmd *cobra.Command, minimum *files.Minimum, consequence string) {
	add := func(things string, bound **int64) {
		cmd.Flags().Func("min-"+things, consequence+" below this `number` of "+things+"; 0 allows an empty export",
			func(text string) error {
				n, err := strconv.ParseInt(text, 0, 64)
				if err != nil || n < 0 {
					return errors.New("it must be a whole number, 0 or more")
				}
				*bound = &n
				return nil
			})
	}
	add("series", &minimum.Series)
	add("samples", &minimum.Samples)
}
