package export

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/series"
)

var errCutoffWentBack = errors.New("samples that had expired when the export began are back")

// pinCutoff has all lanes, and all later runs of the job, read from one retention cutoff.
func (r *exportRun) pinCutoff(ctx context.Context) error {
	now, unchecked, err := r.Client.Cutoff(ctx, r.query())
	if err != nil {
		return err
	}
	first := r.checkpoint.Cutoff
	if first != nil && now != nil && *now < *first && (*now > series.MinTime || len(unchecked) == 0) {
		return fmt.Errorf("%w; %w", errCutoffWentBack, errRejected)
	}
	looksIntoExpired := now != nil && *now > series.MinTime && r.Query.LooksBack()
	// An earlier release has noted no cutoff, and a partial export may have missed the shards that had one.
	isInDoubt := first == nil || *first == series.MinTime && r.Query.AllowPartial
	if looksIntoExpired && isInDoubt && r.checkpoint.trailer().Samples > 0 {
		return fmt.Errorf("%w; %w", result.ExpiredMidway(*now), errRejected)
	}
	r.checkpoint.Cutoff = cmp.Or(first, now)
	r.Query.Cutoff, r.Query.Unchecked = r.checkpoint.Cutoff, unchecked
	r.Client.AnnounceCutoff(r.Query)
	return nil
}

// orOvertaken rejects what a run has fetched, if err says that its cutoff can no longer be read from.
func (r *exportRun) orOvertaken(err error) error {
	if overtaken := r.Query.OrOvertaken(err); errors.Is(overtaken, result.ErrExpiredMidway) && !errors.Is(err, errRejected) {
		return fmt.Errorf("%w; %w", overtaken, errRejected)
	}
	return err
}
