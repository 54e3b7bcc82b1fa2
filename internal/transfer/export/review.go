package export

import (
	"errors"
	"fmt"
	"math/bits"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// errRejected marks a result that arrived whole, but is not to be published.
var errRejected = errors.New("nothing is published")

// review looks for the signs of a mistyped selector or label in a whole result, before it is published.
func (r *run) review() error {
	found := r.checkpoint.trailer().Totals
	replaced, err := r.destination.earlier()
	if err != nil {
		return err
	}
	if err := r.checkOwner(replaced); err != nil {
		return err
	}
	switch err := r.Minimum.Check(found); {
	case err != nil:
		return reject("%v", err)
	case r.Minimum.IsZero() && found.Series == 0 && replaced.holdsData:
		return reject("no series matches in this range, and %s holds data (--min-series 0 replaces it)", r.Out)
	case found.Series == 0:
		r.Notify("warning: no series matches in this range, so the export is empty")
		return nil
	}
	var filled columnSet
	for _, lane := range r.checkpoint.Lanes {
		filled |= lane.Columns
	}
	for i, label := range r.LabelColumns {
		if filled&(1<<i) == 0 {
			r.Notify(fmt.Sprintf("warning: no series has the label %q, so its column is empty", label))
		}
	}
	return nil
}

// checkOwner keeps what may be another cluster's only backup.
func (r *run) checkOwner(replaced earlier) error {
	if r.Overwrite || replaced.cluster == "" || r.checkpoint.Cluster == "" || replaced.cluster == r.checkpoint.Cluster {
		return nil
	}
	return reject("%s is an export of another cluster, %.64q; choose another --out, or add --overwrite",
		r.Out, replaced.cluster)
}

func reject(format string, args ...any) error {
	return fmt.Errorf("%w; %w", fault.New(fault.BadRequest, format, args...), errRejected)
}

// A columnSet has bit i set if some series has the i-th of a job's label columns, of which there are at most 64.
type columnSet = uint64

// addColumns adds to set the labels that a series of records has. The records must have been verified.
func addColumns(set columnSet, labels []string, records []byte) columnSet {
	for record, err := range stream.All(records) {
		if err != nil || bits.OnesCount64(set) == len(labels) {
			break
		}
		for i, label := range labels {
			if set&(1<<i) == 0 && record.Kind() == stream.Piece && record.Key().Get(label) != nil {
				set |= 1 << i
			}
		}
	}
	return set
}
