// Package read takes one series at a time through the segments and memtables of a store.
// Scans, seals, merges, mends and tallies all read samples this way.
//
// A [Reader] unites the layers that hold a series. Where two have a sample for one time, the newer layer wins,
// and a tombstone hides the samples of every layer that is older than its deletion. A [Walk] lists the series
// in the order of their keys, and has the disk or the processor's cache fetch the next ones meanwhile.
//
// Series must come in the order of their keys, unless the reader is rewound. A piece is valid until the next call.
// A reader holds at most budget.ScanBytes and what it borrows, however many series and samples it reads.
//
//	r := read.OfView(view, span)
//	defer r.Close()
//	r.Focus(key, number, span)
//	p, err := r.Piece(span.Start, span.End, piece.Joined) // and again from p.MaxTime+1, until p.Last
package read
