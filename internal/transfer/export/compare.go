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
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/transfer/fetch"
)

// ErrExpired says that retention has removed time which an export has read, so the cluster can no longer judge it.
var ErrExpired = errors.New("some of its time has expired in the cluster")

// IsStale reports whether a new export of m's query would hold anything else. It reads none of the export's files.
func IsStale(ctx context.Context, client *fetch.Client, m *files.Manifest) (bool, error) {
	if err := client.CheckScope(ctx, "the export", m.Query.Scope); err != nil {
		return false, err
	}
	c, err := beginComparison(ctx, client, m, queryOf(m.Query))
	if err == nil {
		err = c.findStale(ctx)
	}
	return slices.Contains(c.stale, true), err
}

// A comparison asks the cluster about an export, in the cheapest way that settles it:
//
//  1. If the shards' tally of its input is the manifest's, it is fresh. They remember that for days that have not changed.
//  2. Raw samples are their own input, so a range of them is stale if its tally differs.
//  3. Otherwise a server computes each range's trailer, and remembers it for as long as the input stays.
type comparison struct {
	client   *fetch.Client
	manifest *files.Manifest
	query    fetch.Query
	began    time.Time
	tallied  result.TallyAnswer
	// computing is held while the cluster computes steps. A trailer that is refused memory midway starts from nothing.
	computing turn
	// lineage is the cluster's before findStale, if the caller has asked for that.
	lineage result.Lineage
	// needsRanges says that some files are to be written again in any case. The others can stay only if each holds just its
	// range, and a sample that came late for a resumed run may lie in the next.
	needsRanges bool
	// daily is the input of steps, as it was before any range was compared.
	daily result.DailyInput
	// hasLost says that samples which the export has looked back at may have expired.
	hasLost bool
	// stale has one for each of rangesOf the manifest.
	stale []bool
}

// beginComparison takes the first step. query is m's, as the caller would export it now.
func beginComparison(ctx context.Context, client *fetch.Client, m *files.Manifest, query fetch.Query) (c comparison, err error) {
	query.AllowPartial = false
	c = comparison{client: client, manifest: m, query: query, began: time.Now().UTC()}
	c.tallied, err = askTally(ctx, client, query, 0)
	return c, orExpired(err)
}

// askTally fails for expired time only if an export would. One that skips such time, or looks back at it, has no tally.
func askTally(ctx context.Context, client *fetch.Client, query fetch.Query, lane int) (result.TallyAnswer, error) {
	answer, err := client.Tally(ctx, query, lane)
	if isExpired(err) && (query.Start <= 0 || *fault.From(err).EarliestStart <= query.Start) {
		return result.TallyAnswer{}, nil
	}
	return answer, err
}

func (c *comparison) isUntouched() bool {
	return c.tallied.Is(c.manifest.Input) && c.query.ZoneRules == c.manifest.Query.ZoneRules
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

// findStale takes the other steps, if they are needed.
func (c *comparison) findStale(ctx context.Context) (err error) {
	ranges, query := rangesOf(c.manifest), c.query
	if c.stale = make([]bool, len(ranges)); c.isUntouched() && !c.needsRanges {
		return nil
	}
	if query.Cutoff, _, err = c.client.Cutoff(ctx, query); err != nil {
		return orExpired(err)
	}
	if query.Step != 0 {
		if c.daily, err = c.client.DailyInput(ctx, query); err != nil {
			return orExpired(err)
		}
	}
	if c.hasLost = c.manifest.LooksBackBeyond(query.Cutoff); c.hasLost && c.isPastJudging(*query.Cutoff) {
		return ErrExpired
	}
	if query.Step != 0 {
		end, err := c.computing.await(ctx)
		if err != nil {
			return err
		}
		defer end()
	}
	borders := bordersOf(ranges)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelChecks)
	for i, r := range ranges {
		group.Go(func() (err error) {
			c.stale[i], err = c.isStale(ctx, r, keyRange(query, borders, i), i)
			return err
		})
	}
	return orExpired(group.Wait())
}

// isPastJudging is for an export that may have read samples which have since expired. It stays if nothing else has changed.
// If it has no record of that, it stays only on its last day, after which its own time expires.
func (c *comparison) isPastJudging(cutoff int64) bool {
	if m := c.manifest; m.DailyInput == nil || c.daily == nil {
		return m.Query.Start < cutoff+calendar.Day
	}
	return c.manifest.DailyInput.Remains(c.daily, cutoff)
}

func (c *comparison) isStale(ctx context.Context, r files.Range, query fetch.Query, lane int) (bool, error) {
	was, now := c.manifest.Input, c.tallied.Input
	if query.Step == 0 && was != nil && now != nil && was.Generator == now.Generator {
		if len(c.stale) == 1 {
			return true, nil
		}
		if answer, err := askTally(ctx, c.client, query, lane); err != nil || answer.Input != nil {
			return err == nil && answer.Input.Tally != r.Tally, err
		}
	}
	query.Remember = now != nil
	trailer, err := c.client.Trailer(ctx, query, series.Cursor{}, nil, lane)
	return trailer.Totals != r.Trailer.Totals || len(c.manifest.Ranges) > 0 && trailer.NaNSum != r.Trailer.NaNSum, err
}

func orExpired(err error) error {
	if isExpired(err) {
		return fmt.Errorf("%w: %w", ErrExpired, err)
	}
	return err
}

func isExpired(err error) bool { return err != nil && fault.From(err).EarliestStart != nil }
