package cli

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"kestrelgrid.example/sluice/internal/base/cancelio"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/transfer/export"
)

func newVerifyCommand() *cobra.Command {
	var minimum files.Minimum
	var servers serverFlags
	cmd := &cobra.Command{
		Use:   "verify PATH...",
		Short: "Read exports or backups back, and check their counts and checksums",
		Long: `Verify reads exports back, in any format and compressed or not, recomputes their
checksums and prints their trailers. A PATH may be s3://BUCKET/KEY, and - is
standard input. A folder, a prefix or a pattern stands for all that it holds.
If there are several trailers, standard error names the path before each.

Given the parts of a job that was split by key, it also proves that they are of one
plan and join with no gap or overlap, and prints the one trailer of the whole. That
must not be empty, nor below the --min-series or --min-samples of the job's plan.

Of an Iceberg table, it checks each current file against its size and CRC.

Given the place of backups, it reads and decodes every file that any of them needs.

With --server, it also asks whether that cluster still agrees with each export,
and names those that are stale. $SLUICE_SERVER alone does not turn this on.

Exit status: 0 complete, 1 damaged, cut short or too small,
3 sound but not whole: shards are missing, it is one part of a split job,
or the parts' manifests cannot prove that they join,
4 sound but stale.`,
		Example: `  sluice verify night.parquet
  sluice verify night-part-*.parquet
  sluice verify s3://lake/night/2027-01-03
  sluice verify --server $URL s3://lake/night`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, paths []string) error {
			if from := findRepository(cmd, paths[0], &servers); from != nil {
				if len(paths) > 1 {
					return usagef("%v holds backups; verify it by itself", from)
				}
				return verifyBackups(cmd, from, &servers, minimum)
			}
			verified, nights, err := verifyPaths(cmd, paths)
			if err != nil {
				return err
			}
			for _, night := range nights {
				if err := minimum.Check(night.Manifest.Trailer.Totals); err != nil {
					return fmt.Errorf("%s: %w", night.Name, err)
				}
			}
			trailers, err := trailersOf(verified, minimum)
			if errors.Is(err, files.ErrUnproven) {
				cmd.PrintErrln("sluice:", err)
				return exitPartial
			} else if err != nil {
				return err
			}
			for _, trailer := range trailers {
				if len(trailers) > 1 {
					cmd.PrintErrf("sluice: the trailer of %s:\n", trailer.name)
				}
				if _, err := cmd.OutOrStdout().Write(trailer.Line()); err != nil {
					return err
				}
			}
			for _, v := range verified {
				if v.Unchecked != "" {
					cmd.PrintErrf("sluice: %s: %s\n", v.Name, v.Unchecked)
				}
			}
			if cmd.Flags().Changed("server") {
				if err := checkFresh(cmd, &servers, slices.Concat(verified, nights)); err != nil {
					return err
				}
			}
			isLonePart := len(verified) == 1 && verified[0].IsPart()
			if isLonePart {
				cmd.PrintErrf("%s holds one range of keys; name all parts at once to verify the whole job\n", verified[0].Name)
			}
			if isLonePart && verified[0].IsPlanned() || slices.ContainsFunc(trailers, namedTrailer.Partial) {
				return exitPartial
			}
			return nil
		},
	}
	registerMinimum(cmd, &minimum, "fail")
	servers.register(cmd)
	cmd.Flags().Lookup("server").Usage = "also compare with the cluster of the query server at this `URL`; repeat it to name spares"
	return cmd
}

// checkFresh names each export that is stale, or that could not be compared with the cluster.
func checkFresh(cmd *cobra.Command, servers *serverFlags, verified []files.Verified) (outcome error) {
	client, err := servers.connect(cmd)
	if err != nil {
		return err
	}
	defer client.Close()
	for _, v := range verified {
		if v.Manifest == nil {
			return fmt.Errorf("%s has no manifest, so it is unknown what to ask the cluster for", v.Name)
		}
		switch isStale, err := export.IsStale(cmd.Context(), client, v.Manifest); {
		case errors.Is(err, export.ErrExpired):
			cmd.PrintErrf("sluice: %s is not compared, since %v\n", v.Name, export.ErrExpired)
		case err != nil:
			return fmt.Errorf("%s: %w", v.Name, err)
		case isStale:
			cmd.PrintErrf("sluice: %s is stale: the cluster now has other samples for it\n", v.Name)
			outcome = exitStale
		}
	}
	return outcome
}

// verifyPaths returns the exports, and the nights of the tables.
func verifyPaths(cmd *cobra.Command, paths []string) (exports, nights []files.Verified, err error) {
	if slices.Equal(paths, []string{"-"}) {
		exports, err = verifyInput(cmd)
		return exports, nil, err
	}
	found, err := files.Find(cmd.Context(), paths)
	if err != nil && (!errors.Is(err, files.ErrNothing) || len(found.Tables) == 0) {
		return nil, nil, err
	}
	for _, note := range found.PassedOver {
		if !slices.ContainsFunc(found.Tables, func(table string) bool { return strings.HasPrefix(note, table+":") }) {
			cmd.PrintErrln("sluice:", note)
		}
	}
	if exports, err = found.Verify(cmd.Context()); err != nil {
		return nil, nil, err
	}
	nights, err = verifyTables(cmd, found.Tables)
	return exports, nights, err
}

func verifyInput(cmd *cobra.Command) ([]files.Verified, error) {
	r, err := files.NewReader("standard input", cancelio.Reader(cmd.Context(), cmd.InOrStdin()))
	if err != nil {
		return nil, err
	}
	defer r.Close()
	verified, err := r.Verify(cmd.Context(), nil)
	return []files.Verified{verified}, err
}

// A namedTrailer is the trailer of a whole export, or of all parts of a split job.
type namedTrailer struct {
	result.Trailer
	name string
}

func nameOfJob(parts []files.Verified) string {
	if len(parts) == 1 {
		return parts[0].Name
	}
	return parts[0].Name + " and " + count(int64(len(parts)-1), "other part")
}

// trailersOf returns a trailer for each whole export, and one for all parts of each split job.
func trailersOf(verified []files.Verified, minimum files.Minimum) (trailers []namedTrailer, _ error) {
	var asOneJob error
	if len(verified) > 1 && slices.ContainsFunc(verified, files.Verified.IsPart) {
		whole, err := joinParts(verified, minimum)
		if asOneJob = err; err == nil {
			return []namedTrailer{{whole, nameOfJob(verified)}}, nil
		}
	}
	var first error
	someJoin := false
	for _, job := range files.Jobs(verified) {
		v := job[0]
		trailer, err := v.Trailer, minimum.Check(v.Trailer.Totals)
		if v.IsPart() && len(verified) > 1 || v.IsPlanned() && !v.IsPart() || len(job) > 1 { // a plan may have one part
			trailer, err = joinParts(job, minimum)
			_, joinErr := files.Join(job)
			someJoin = someJoin || joinErr == nil || errors.Is(joinErr, files.ErrUnproven)
		}
		if err == nil {
			trailers = append(trailers, namedTrailer{trailer, nameOfJob(job)})
		} else if first == nil || errors.Is(first, files.ErrUnproven) { // damage matters more
			first = fmt.Errorf("%s: %w", v.Name, err)
		}
	}
	if len(trailers) == 0 && !someJoin { // then they were likelier meant as one job
		first = cmp.Or(asOneJob, first)
	}
	return trailers, first
}

// joinParts also applies the guards that no single part could, since any one may rightly be empty.
func joinParts(parts []files.Verified, minimum files.Minimum) (result.Trailer, error) {
	whole, err := files.Join(parts)
	if err != nil && !errors.Is(err, files.ErrUnproven) {
		return whole, err
	}
	for _, part := range parts {
		minimum = minimum.Or(part.Manifest.JobMinimum)
	}
	if minimum.IsZero() && whole.Samples == 0 {
		return whole, errors.New("the job is empty: no series matches in its range (--min-samples 0 accepts that)")
	}
	return whole, cmp.Or(minimum.Check(whole.Totals), err)
}
