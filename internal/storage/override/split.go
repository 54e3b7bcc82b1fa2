package override

import (
	"context"
	"fmt"

	"kestrelgrid.example/sluice/internal/model/series"
)

// A split is only half there if the parent's disks are from before its cut, and the child's are empty. That follows a
// return to copies from before a growth, if any node remembers the later layout.
//
// The parent then has the only samples of the child's series. An override of the parent would cut those off, and an
// override of the child would begin it without them, so both are refused. A child that has its store from the cut
// has all that the parent had then, and the parent may make its cut again.

// checkSplits fails if a reseed of a shard would drop samples which a parent still holds for a child.
func (cfg Config) checkSplits(ctx context.Context, s *shardSurvey, disks *census) error {
	if cfg.KeepSplit {
		return nil
	}
	t := cfg.Topology
	if held, ok := heldSeries(s.surveys[:]); ok {
		for _, child := range t.Placement().ShardsOf(held) {
			if child != s.shard && !cfg.survey(ctx, child).hasInheritance() {
				return errHalfSplit(s.shard, child)
			}
		}
	}
	for parent := s.shard; parent >= t.FirstShards() && !s.hasInheritance(); {
		parent = t.Parent(parent)
		if held, ok := cfg.findHeldSeries(ctx, parent, disks); ok && held.Contains(t.FirstResidue(s.shard)) {
			return errHalfSplit(parent, s.shard)
		}
	}
	return nil
}

func errHalfSplit(parent, child int) error {
	return fmt.Errorf("shard %d is from before a split and still has the samples of shard %d, which no reachable replica of shard %[2]d has, "+
		"so an override would drop them; start the nodes of shard %[2]d if they have their data; or else go back to before the split: "+
		"stop all nodes and query servers, put all copies in place again, and empty the disks that have none; "+
		"or give those samples up with --keep-split", parent, child)
}

// findHeldSeries is heldSeries for a shard's replicas or, if they show no sample, for its disks on any node.
// The layout may have the nodes to which the shard has moved since the copies were taken.
func (cfg Config) findHeldSeries(ctx context.Context, shard int, disks *census) (held series.Residue, ok bool) {
	if held, ok := heldSeries(cfg.survey(ctx, shard).surveys[:]); ok {
		return held, true
	}
	var surveys []Survey
	for _, h := range cfg.surveyEach(ctx, disks.holdersOf(shard)) {
		surveys = append(surveys, h.Survey)
	}
	return heldSeries(surveys)
}

// heldSeries returns the series that a shard has samples of, by the disk that has been through the most cuts.
func heldSeries(surveys []Survey) (held series.Residue, ok bool) {
	for _, v := range surveys {
		if v.Series.Modulus > held.Modulus {
			held = v.Series
		}
	}
	return held, held.Modulus > 0
}

// hasInheritance reports whether a replica that answers has the store with which the shard was split off.
func (s *shardSurvey) hasInheritance() bool {
	return s.count(func(v Survey) bool { return v.HasInheritance }) > 0
}
