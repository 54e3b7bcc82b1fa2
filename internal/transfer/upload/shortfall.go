package upload

import (
	"context"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/format/files"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A shortfall shows a loss where the manifests cannot: a backup lacks most of what an earlier one has
// in its range. It goes by the later backup's count and oldest sample, so that no pair need be read side by side.
type shortfall struct {
	later *successor
	// covered counts the earlier backup's samples in the later one's range, and older those before its oldest.
	covered, older int64
}

func (j *job) findShortfalls(ctx context.Context, earlier *backup) error {
	var unknown []*shortfall
	for _, later := range earlier.successors {
		if later.doubt == "" && min(earlier.manifest.Lineage, later.manifest.Lineage) == 0 && (!earlier.hasAllLogs() || !later.hasAllLogs()) {
			unknown = append(unknown, &shortfall{later: later})
		}
	}
	if len(unknown) == 0 {
		return nil
	}
	err := j.readExport(ctx, earlier.input, func(key series.Key, samples chunk.Samples) error {
		for _, s := range unknown {
			s.add(key, samples.Times)
		}
		return nil
	})
	for _, s := range unknown {
		if lacks := s.atLeast(); 2*lacks > s.covered {
			s.later.doubt = mayHaveLost + fmt.Sprintf("the later one lacks at least %d of %d samples", lacks, s.covered)
		}
	}
	return err
}

func (b *backup) hasAllLogs() bool {
	h := b.manifest.History
	return h != nil && !slices.ContainsFunc(h.Shards, func(s files.ShardHistory) bool { return s.End() == 0 })
}

func (s *shortfall) add(key series.Key, times []int64) {
	if !s.later.asked(key) || len(s.later.manifest.Query.Shards) > 0 || len(s.later.gapsAt(key)) > 0 {
		return
	}
	_, from := s.later.wholeFrom()
	for _, t := range times {
		if from <= t && t <= s.later.manifest.Query.End {
			s.covered++
			if t < s.later.oldest {
				s.older++
			}
		}
	}
}

func (s *shortfall) atLeast() int64 {
	return max(s.older, s.covered-s.later.manifest.Trailer.Samples)
}
