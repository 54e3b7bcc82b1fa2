package repository

import (
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"

	"kestrelgrid.example/sluice/internal/base/objects"
	"kestrelgrid.example/sluice/internal/format/catalog"
)

// RecordHolds writes a record, unless it is empty, and names it in a head that is about to be stored.
func (r *Repository) RecordHolds(ctx context.Context, head *catalog.Head, record catalog.HoldRecord) error {
	if len(record.Holders)+len(record.Gaps) == 0 {
		return nil
	}
	name := catalog.NewHoldRecordName(head.Run)
	if err := put(ctx, r, name, "", record); err != nil && !errors.Is(err, objects.ErrChanged) { // an earlier try has succeeded
		return err
	}
	head.HoldRecords = append(head.HoldRecords, name)
	return nil
}

// RecallHolds gives a head the holders and gaps of the records that it has not taken in, as when it is an older copy.
func (r *Repository) RecallHolds(ctx context.Context, head *catalog.Head) error {
	entries, err := r.Folder.List(ctx, catalog.HoldsFolder)
	if err != nil {
		return err
	}
	known := head.HoldRecords
	head.HoldRecords = nil
	for _, entry := range entries {
		name := path.Join(catalog.HoldsFolder, entry)
		if _, isRecord := catalog.RunOf(name); !isRecord {
			continue
		}
		if head.HoldRecords = append(head.HoldRecords, name); slices.Contains(known, name) {
			continue
		}
		if err := r.recall(ctx, head, name); err != nil {
			return err
		}
	}
	return nil
}

func (r *Repository) recall(ctx context.Context, head *catalog.Head, name string) error {
	record, err := r.HoldRecord(ctx, name)
	switch {
	case errors.Is(err, fs.ErrNotExist): // another run has published meanwhile, so this head will be refused
		return nil
	case catalog.IsUnusable(err):
		head.Hold(UnknownHolders, head.Run)
		return nil
	}
	for _, holder := range record.Holders {
		head.Hold(holder.ID, holder.Through)
	}
	for _, gap := range record.Gaps {
		if !slices.Contains(head.Gaps, gap) {
			head.Gaps = append(head.Gaps, gap)
		}
	}
	return err
}
