package export

import (
	"slices"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A cut is a place in a lane at which both a file and a series end. It sums up the lane so far.
type cut struct {
	Through series.Key     `json:"through"`
	Files   int            `json:"files"`
	Trailer result.Trailer `json:"trailer"`
	Tally   stream.Tally   `json:"tally"`
}

// noteCut records that the lane's last file, if it has a new one, ends with a whole series.
func (l *laneState) noteCut() {
	if n := len(l.Cuts); len(l.Stored.Parts) > 0 && (n == 0 || l.Cuts[n-1].Files < len(l.Stored.Parts)) {
		l.Cuts = append(slices.Clip(l.Cuts), cut{l.State.Position.Clone().Key, len(l.Stored.Parts), l.trailer(), l.tally()})
	}
}

// ranges returns the manifest's, given its number of files. Each has samples, unless it is the only one.
func (c *checkpoint) ranges(allFiles int) (ranges []files.Range) {
	if c.trailer().Partial() {
		return nil
	}
	for _, lane := range c.Lanes {
		cuts := lane.Cuts
		if c.Stems != nil { // the lane's files share one stem, so their names leave no room between them
			cuts = nil
		}
		var before cut
		for _, next := range append(slices.Clip(cuts), cut{lane.Through, len(lane.parts()), lane.trailer(), lane.tally()}) {
			stretch := result.Trailer{
				Totals: next.Trailer.Since(before.Trailer.Totals), NaNSum: next.Trailer.NaNSum - before.Trailer.NaNSum,
			}
			if stretch.Samples > 0 {
				r := files.Range{Files: next.Files - before.Files, Trailer: stretch}
				if c.Input != nil && !c.Spec.Query.HasSteps() {
					r.Tally = next.Tally.Minus(before.Tally)
				}
				ranges = append(ranges, r)
			}
			if len(ranges) > 0 {
				ranges[len(ranges)-1].Through = next.Through
			}
			before = next
		}
	}
	if len(ranges) == 0 {
		return []files.Range{{Through: c.Spec.Query.Through, Files: allFiles}}
	}
	return ranges
}
