package importer

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// The choices for Config.Lost.
const (
	Fail    = mapping.Fail
	Restore = "restore"
	Skip    = "skip"
)

// maxQuestions is how many an error lists.
const maxQuestions = 20

var errNothingRestored = errors.New("nothing is restored, since later backups show every sample as deleted; " +
	"to undo a deletion, leave out the backups that finished after it, or else give --lost skip")

// A difference is one way in which a later backup departs from an earlier one.
type difference struct {
	finding
	later *successor
	doubt string
}

// A tally counts the samples of one difference.
type tally struct {
	difference
	first   series.Cursor
	samples int
}

// checkBackups orders the backups, and fails if they differ in a way that neither they nor the flags explain.
func (j *importJob) checkBackups(ctx context.Context) error {
	if err := j.orderBackups(ctx); err != nil {
		return err
	}
	var questions, advice []string
	hasDated := slices.ContainsFunc(j.backups, (*backup).isDated)
	for _, earlier := range j.backups {
		if !earlier.hasManifest && hasDated {
			j.notes.add(earlier.Name, "it has no manifest, so the samples that it lacks are restored from the other backups")
		}
		tallies, err := j.compare(ctx, earlier)
		if err != nil {
			return err
		}
		for _, t := range tallies {
			switch choices := j.choices(t.difference); {
			case choices != "":
				questions = append(questions, earlier.Name+": "+t.describe())
				if !slices.Contains(advice, choices) {
					advice = append(advice, choices)
				}
			case t.finding == revived || t.finding == editedLate:
				j.notes.add(earlier.Name, t.describe())
			}
		}
	}
	if len(questions) == 0 {
		return nil
	}
	if more := len(questions) - maxQuestions; more > 0 {
		questions = append(questions[:maxQuestions], fmt.Sprintf("and %d more such differences", more))
	}
	return errors.New(strings.Join(append(questions, advice...), "\n"))
}

// compare reads a backup beside its successors, unless their manifests settle everything.
func (j *importJob) compare(ctx context.Context, earlier *backup) (tallies []*tally, _ error) {
	hasDoubt := slices.ContainsFunc(earlier.successors, func(later *successor) bool { return later.doubt != "" })
	if !hasDoubt && !slices.ContainsFunc(earlier.successors, (*successor).leavesDoubt) {
		return nil, nil
	}
	s := j.newSieve(earlier)
	defer s.close()
	s.trustsLater = false // choices allows for the flags
	byDifference := make(map[difference]*tally)
	err := j.readExport(ctx, earlier.input, func(key series.Key, samples chunk.Samples) error {
		return s.each(key, samples, func(t int64, value float64) {
			d := s.differenceAt(t, value, hasDoubt)
			if d.later == nil {
				return
			}
			if byDifference[d] == nil {
				byDifference[d] = &tally{difference: d, first: series.Cursor{Key: key, Time: t}.Clone()}
				tallies = append(tallies, byDifference[d])
			}
			byDifference[d].samples++
		})
	})
	return tallies, err
}

// leavesDoubt reports whether b's manifest may not tell what the lack of a sample means.
func (b *backup) leavesDoubt() bool {
	from, sureFrom := b.wholeFrom()
	return from < sureFrom || b.lacksShards() && !b.placesSeries() || b.mayBeEdited
}

// differenceAt returns zero if nothing about the present series' sample at t is worth a word.
func (s *sieve) differenceAt(t int64, value float64, hasDoubt bool) difference {
	found, later := s.judge(t, value)
	switch {
	case found == lacking || found == differing:
		return difference{found, later.successor, later.doubtAt(t)}
	case found != covered:
		return difference{}
	}
	sample := series.Cursor{Key: s.key, Time: t}
	if hasDoubt {
		if d := s.revival(sample); d.later != nil {
			return d
		}
	}
	if !later.mayBeEdited {
		return difference{}
	}
	if bits, has := later.valueOf(sample); has && bits == math.Float64bits(value) {
		return difference{}
	}
	return difference{finding: editedLate, later: later.successor}
}

// revival finds a sample that one later backup lacks, and the next of the same cluster has again for no sure reason.
func (s *sieve) revival(sample series.Cursor) difference {
	var deleter *laterBackup
	for i, later := range s.later {
		switch {
		case later.cannotDecide || !later.mayCover(sample.Time):
		case later.lacks(sample):
			if later.isForeign || later.doubtAt(sample.Time) == "" {
				deleter = later
			}
		case later.isForeign:
		case deleter == nil, slices.ContainsFunc(s.later[i:], func(last *laterBackup) bool { return !last.isForeign && last.lacks(sample) }):
			return difference{}
		case deleter.isForeign:
			return difference{revived, later.successor, "the backup " + deleter.Name + ", of another cluster, lacks them"}
		case later.doubt != "":
			return difference{revived, later.successor, "the backup " + deleter.Name + " lacks them, and " + later.doubt}
		default: // it was written again
			return difference{}
		}
	}
	return difference{}
}

// choices returns what the user can do about a difference, or nothing if the flags settle it.
func (j *importJob) choices(d difference) string {
	laterWins := j.Lost == Skip && !d.later.cannotDecide
	choosesValue := j.Mapping.PicksDuplicates() || j.Replace && d.later.isForeign
	switch {
	case laterWins, d.finding == editedLate, d.finding == differing && choosesValue, d.finding != differing && j.Lost == Restore:
		return ""
	case j.Mapping.NamesColumns() && d.finding == lacking:
		return "without the flags for columns the later backup decides; with them, --lost restore brings back all that any backup has"
	case d.finding == differing:
		return "of two values, --duplicates first takes that of the file which is named first, and --duplicates last that of the last"
	case d.finding == revived:
		return "--lost restore and --lost skip both bring back the deleted samples that a later backup has; delete them again afterwards"
	case !d.later.hasManifest:
		return "put each manifest beside its file, or leave out one of the two, or give --lost restore to bring back all that either has"
	case d.later.cannotDecide:
		return "if you know their order, name the backups from the oldest to the newest, and give --in-order; " +
			"or leave out one of the two, or give --lost restore to bring back all that either has"
	}
	return "--lost restore brings back the samples that a later backup lacks, and --lost skip leaves them out, as if they had been deleted"
}

func (t *tally) describe() string {
	samples := fmt.Sprintf("%d of its samples, first %v at %s", t.samples, t.first.Key, result.FormatTime(t.first.Time))
	switch t.finding {
	case differing:
		return fmt.Sprintf("the backup %s has another value for %s; %s", t.later.Name, samples, t.doubt)
	case revived:
		return fmt.Sprintf("the backup %s brings back %s; %s", t.later.Name, samples, t.doubt)
	case editedLate:
		m := t.later.manifest
		return fmt.Sprintf("the backup %s deletes or replaces %s. It ran from %s to %s, and may show an edit from that time; "+
			"to undo one, leave that backup out", t.later.Name, samples, m.Began.Format(time.RFC3339), m.Finished.Format(time.RFC3339))
	default:
		return fmt.Sprintf("the backup %s lacks %s; %s", t.later.Name, samples, t.doubt)
	}
}

// checkRestored fails if later backups have left nothing of the input, which is never what a restore is for.
func (j *importJob) checkRestored(delivered int64) error {
	if delivered == 0 && j.report.Superseded > 0 && j.Lost != Skip {
		return errNothingRestored
	}
	return nil
}
