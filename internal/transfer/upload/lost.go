package upload

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// The choices for Config.Lost, beside Fail.
const (
	Restore = "restore"
	Skip    = "skip"
)

const lostAdvice = "--lost restore brings such samples back, and --lost skip leaves them out, as if they had been deleted"

var errNothingRestored = errors.New("nothing is restored, since later backups show every sample as deleted; " +
	"to undo a deletion, leave out the backups that began after it, or else give --lost skip")

// findLosses notes, for each backup, the later ones before which its cluster may have lost data. That a sample
// is absent from those does not show that it was deleted, so unless Config.Lost says what to do, it is an error.
func (j *job) findLosses(ctx context.Context) error {
	if j.Lost == Skip {
		return nil
	}
	inheritLineages(j.backups)
	for _, in := range j.inputs {
		if in.backup == nil {
			continue
		}
		if err := j.findLossesAfter(ctx, in); err != nil {
			return err
		}
		if len(in.backup.lossBefore) > 0 && j.Lost != Restore {
			if err := j.requireNoneLost(ctx, in); err != nil {
				return err
			}
		}
	}
	return nil
}

// inheritLineages hands each lineage on to its cluster's later backups, as the disk that knew of it may be gone.
func inheritLineages(backups []*backup) {
	latest := make(map[string]int64)
	for _, b := range slices.SortedFunc(slices.Values(backups), (*backup).compareAge) {
		b.lineage = max(latest[b.manifest.Cluster], b.manifest.Lineage)
		latest[b.manifest.Cluster] = b.lineage
	}
}

func (j *job) findLossesAfter(ctx context.Context, in *input) error {
	earlier := in.backup
	var unknown []*shortfall
	for _, later := range j.backups {
		switch {
		case !later.supersedes(earlier):
		case later.lineage > earlier.began():
			earlier.lossBefore[later] = "sluice init or an override was run at " + result.FormatTime(later.lineage)
		case later.manifest.LineageUnknown:
			earlier.lossBefore[later] = "the later one could not learn whether sluice init or an override was run"
		case later.manifest.Lineage == 0:
			unknown = append(unknown, &shortfall{later: later})
		}
	}
	if len(unknown) == 0 {
		return nil
	}
	err := j.readExport(ctx, in, func(key series.Key, samples chunk.Samples) error {
		for _, s := range unknown {
			s.add(key, samples.Times)
		}
		return nil
	})
	for _, s := range unknown {
		if lacks := s.atLeast(); 2*lacks > s.covered {
			earlier.lossBefore[s.later] = fmt.Sprintf("the later one lacks at least %d of %d samples", lacks, s.covered)
		}
	}
	return err
}

// A shortfall shows a loss before a backup that names no lineage: it lacks most of what an earlier one has
// in its range. It goes by the later backup's count and oldest sample, so that no pair need be read side by side.
type shortfall struct {
	later *backup
	// covered counts the earlier backup's samples in the later one's range, and older those before its oldest.
	covered, older int64
}

func (s *shortfall) add(key series.Key, times []int64) {
	if !s.later.asked(key) || s.later.mayLack(key) {
		return
	}
	from, to := s.later.wholeFrom(), s.later.manifest.Query.End
	for _, t := range times {
		if from <= t && t <= to {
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

func (j *job) requireNoneLost(ctx context.Context, in *input) error {
	sieve := newSieve(in.backup, j.backups)
	defer sieve.close()
	sieve.onLost = func(sample series.Cursor, later *backup) error {
		return fmt.Errorf("it has a sample of %v at %s, which the later backup %s lacks, and the cluster may have lost "+
			"data between the two: %s; %s",
			sample.Key, result.FormatTime(sample.Time), later.Name, in.backup.lossBefore[later], lostAdvice)
	}
	return j.readExport(ctx, in, sieve.before(ignore))
}

// checkRestored fails if later backups have left nothing of the input, which is never what a restore is for.
func (j *job) checkRestored(delivered int64) error {
	if delivered == 0 && j.report.Superseded > 0 && j.Lost != Skip {
		return errNothingRestored
	}
	return nil
}
