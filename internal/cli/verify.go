package cli

import (
	"slices"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
)

func newVerifyCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "verify PATH...",
		Short: "Check an export's order, counts and checksum against its trailer",
		Long: `Verify reads exports back, in any format and compressed or not, recomputes their
checksums and prints their trailers. A PATH of - is standard input.

Given the parts of a job that was split by key, it also proves that they join with
no gap or overlap, and prints the one trailer of the whole.

Exit status: 0 complete, 1 damaged or cut short, 3 sound but with shards missing.`,
		Example: `  sluice verify night.parquet
  sluice verify night-part-*.parquet`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			verified, err := verifyPaths(cmd, paths)
			if err != nil {
				return err
			}
			trailers, err := trailersOf(cmd, verified)
			if err != nil {
				return err
			}
			for _, trailer := range trailers {
				if _, err := cmd.OutOrStdout().Write(trailer.Line()); err != nil {
					return err
				}
			}
			if slices.ContainsFunc(trailers, result.Trailer.Partial) {
				return exitPartial
			}
			return nil
		},
	}
}

func verifyPaths(cmd *cobra.Command, paths []string) ([]files.Verified, error) {
	if !slices.Equal(paths, []string{"-"}) {
		return files.VerifyAll(cmd.Context(), files.WithoutManifests(paths))
	}
	r, err := files.NewReader("standard input", cmd.InOrStdin())
	if err != nil {
		return nil, err
	}
	defer r.Close()
	verified, err := r.Verify(cmd.Context(), nil)
	return []files.Verified{verified}, err
}

// trailersOf returns a trailer for each export, or one for all parts of a job.
func trailersOf(cmd *cobra.Command, verified []files.Verified) (trailers []result.Trailer, err error) {
	if slices.ContainsFunc(verified, files.Verified.IsPart) {
		if len(verified) > 1 {
			whole, err := files.Join(verified)
			return []result.Trailer{whole}, err
		}
		cmd.PrintErrf("%s holds one range of keys; name all parts at once to verify the whole job\n", verified[0].Name)
	}
	for _, v := range verified {
		trailers = append(trailers, v.Trailer)
	}
	return trailers, nil
}
