package encode

import (
	"math/bits"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A ColumnSet has bit i set if some series has the i-th of a job's label columns, of which there are at most 64.
type ColumnSet = uint64

// addColumns adds to set the labels that a series of records has. The records must have been verified.
func addColumns(set ColumnSet, labels []string, records []byte) ColumnSet {
	for record, err := range stream.All(records) {
		if err != nil || bits.OnesCount64(set) == len(labels) {
			break
		}
		if record.Kind() == stream.Piece {
			set = addLabels(set, labels, record.Key())
		}
	}
	return set
}

func addLabels(set ColumnSet, labels []string, key series.Key) ColumnSet {
	for i, label := range labels {
		if set&(1<<i) == 0 && key.Get(label) != nil {
			set |= 1 << i
		}
	}
	return set
}
