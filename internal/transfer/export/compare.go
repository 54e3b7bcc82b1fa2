package export

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// ErrExpired says that retention has removed time which an export has read, so the cluster can no longer judge it.
var ErrExpired = errors.New("some of its time has expired in the cluster")

// IsStale reports whether a new export of m's query would hold anything else. It reads none of the export's files.
func IsStale(ctx context.Context, client *fetch.Client, m *files.Manifest) (bool, error) {
	stale, err := staleRanges(ctx, client, m, queryOf(m.Query))
	return slices.Contains(stale, true), err
}

// A comparison is what the cluster has said of an export.
type comparison struct {
	manifest *files.Manifest
	// stale has one for each of rangesOf the manifest. It covers all that was saved before began, and before lineage was given.
	stale   []bool
	began   time.Time
	lineage result.Lineage
}

// rangesOf returns m's ranges, or one for all of it if it records none.
func rangesOf(m *files.Manifest) []files.Range {
	if len(m.Ranges) > 0 {
		return m.Ranges
	}
	return []files.Range{{Through: m.Query.Through, Files: len(m.Files), Trailer: m.Trailer}}
}

func bordersOf(ranges []files.Range) (borders []series.Key) {
	for _, r := range ranges[:len(ranges)-1] {
		borders = append(borders, r.Through)
	}
	return borders
}

// staleRanges compares the trailer of each of m's ranges with the one that query gives for it now.
func staleRanges(ctx context.Context, client *fetch.Client, m *files.Manifest, query fetch.Query) (stale []bool, err error) {
	query.AllowPartial = false
	if query.Cutoff, _, err = client.Cutoff(ctx, query); err != nil {
		return nil, orExpired(err)
	}
	if now, was := query.Cutoff, m.Cutoff; query.Start > 0 && now != nil && *now > series.MinTime && (was == nil || *now > *was) {
		return nil, ErrExpired // its first steps have looked back at that time
	}
	ranges := rangesOf(m)
	stale, borders := make([]bool, len(ranges)), bordersOf(ranges)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelChecks)
	for i, r := range ranges {
		group.Go(func() error {
			now, err := client.Trailer(ctx, keyRange(query, borders, i), series.Cursor{}, nil, i)
			stale[i] = now.Totals != r.Trailer.Totals || len(m.Ranges) > 0 && now.NaNSum != r.Trailer.NaNSum
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, orExpired(err)
	}
	return stale, nil
}

func orExpired(err error) error {
	if isExpired(err) {
		return fmt.Errorf("%w: %w", ErrExpired, err)
	}
	return err
}

func isExpired(err error) bool { return err != nil && fault.From(err).EarliestStart != nil }
