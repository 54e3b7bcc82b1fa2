package cli

import (
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/transfer/lake"
)

// verifyTables returns the nights of some Iceberg tables, each with its export's manifest.
func verifyTables(cmd *cobra.Command, paths []string) (nights []files.Verified, _ error) {
	var tables lake.Lake
	for _, path := range paths {
		exports, err := tables.Verify(cmd.Context(), path)
		if err != nil {
			return nil, err
		}
		cmd.PrintErrf("sluice: the table %s is sound, with %s\n", path, count(int64(len(exports)), "night"))
		for _, date := range slices.Sorted(maps.Keys(exports)) {
			nights = append(nights, files.Verified{Name: date + " in " + path, Manifest: exports[date]})
		}
	}
	return nights, nil
}
