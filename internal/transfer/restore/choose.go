package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/format/catalog"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/transfer/repository"
)

// choose returns the backup that the job asks for, and sets r.isListed. It fails rather than guess between two.
func (r *restoreRun) choose(ctx context.Context) (chosen catalog.Backup, _ error) {
	in, err := r.From.Inventory(ctx)
	lacksHead, mayNotList := errors.Is(err, repository.ErrHeadLost), errors.Is(err, repository.ErrMayNotList)
	switch {
	case lacksHead:
		r.Notify(fmt.Sprintf("warning: %v", err))
	case mayNotList && r.Backup == "":
		latest, _ := in.Latest()
		return chosen, fmt.Errorf("%w; grant that right, or choose with --backup NAME; the latest there is %s", err, describe(latest))
	case err != nil && !mayNotList:
		return chosen, err
	}
	if r.Backup != "" {
		chosen, err = r.chooseByName(ctx, in)
	} else {
		chosen, err = r.chooseByTime(ctx, in)
	}
	r.isListed = !lacksHead && slices.Contains(in.Backups, chosen)
	return chosen, err
}

func (r *restoreRun) chooseByName(ctx context.Context, in repository.Inventory) (catalog.Backup, error) {
	named := slices.DeleteFunc(in.All(), func(b catalog.Backup) bool { return b.Name() != r.Backup && strconv.Itoa(b.Run) != r.Backup })
	if len(named) == 1 {
		return named[0], nil
	} else if len(named) > 1 {
		return catalog.Backup{}, errAmbiguous("several backups have the number "+r.Backup, named)
	}
	// A client that may not list knows only of the head's backups.
	name := catalog.ManifestOf(r.Backup)
	if run, isName := catalog.RunOf(name); isName {
		m, err := r.From.Manifest(ctx, name)
		if err != nil {
			return catalog.Backup{}, fmt.Errorf("backup %s cannot be read: %w", r.Backup, err)
		} else if m.Cluster != "" { // a draft names none
			return m.Backup(run, name), nil
		}
	}
	return catalog.Backup{}, fault.New(fault.BadRequest, "%v has no backup %.80q; `sluice backup --list` shows their names", r.From, r.Backup)
}

func (r *restoreRun) chooseByTime(ctx context.Context, in repository.Inventory) (chosen catalog.Backup, _ error) {
	for _, b := range in.Backups {
		if b.Finished.UnixMilli() <= r.AsOf {
			chosen = b
		}
	}
	// A doubtful backup is no rival only if both its number and its time put it before the chosen one.
	rivals := slices.DeleteFunc(slices.Clone(in.Doubtful), func(b catalog.Backup) bool {
		return b.Finished.UnixMilli() > r.AsOf || b.Run < chosen.Run && b.Finished.Before(chosen.Finished)
	})
	if len(rivals) > 0 {
		if chosen.Run != 0 {
			rivals = slices.Insert(rivals, 0, chosen)
		}
		return catalog.Backup{}, errAmbiguous(fmt.Sprintf("it is unknown which backup in %v is meant, since %s does not list them all, "+
			"as after an older copy of it was put back", r.From, catalog.HeadName), rivals)
	}
	for _, b := range in.Unusable {
		if _, err := r.From.Manifest(ctx, b.Manifest); b.Run > chosen.Run {
			r.asked.Fail(fmt.Errorf("run %d may have made the backup that was asked for: %w", b.Run, err))
		} else {
			r.Notify(fmt.Sprintf("warning: an earlier backup is damaged: %v", err))
		}
	}
	switch {
	case chosen.Run != 0:
		return chosen, nil
	case len(in.Backups) == 0 && r.asked.Err() != nil:
		return chosen, r.asked.Err()
	}
	oldest := slices.MinFunc(slices.Concat(in.Backups, in.Doubtful), func(a, b catalog.Backup) int { return a.Finished.Compare(b.Finished) })
	return chosen, fault.New(fault.BadRequest, "no backup in %v had finished by %s; the oldest did at %s",
		r.From, result.FormatTime(r.AsOf), result.FormatTime(oldest.Finished.UnixMilli()))
}

func errAmbiguous(why string, candidates []catalog.Backup) error {
	var choices strings.Builder
	for _, b := range candidates {
		choices.WriteString("\n  --backup " + describe(b))
	}
	return fault.New(fault.BadRequest, "%s; nothing is restored until you choose:%s", why, &choices)
}

func describe(b catalog.Backup) string {
	if b.Finished.IsZero() {
		return b.Name() + " (its manifest cannot be read)"
	}
	return fmt.Sprintf("%s (finished at %s, %d samples)", b.Name(), result.FormatTime(b.Finished.UnixMilli()), b.Samples)
}
