package output

import (
	"kestrelgrid.example/sluice/internal/base/remote"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// KeptRows finds the rows of some stubs that a copy of them can keep.
type KeptRows struct{ read.Cursors }

// OpenRows returns cursors over some stubs.
func OpenRows(stubs []*version.SegmentFile) KeptRows { return KeptRows{read.OpenCursors(stubs)} }

// Has reports whether a row of the current series points at a fragment's chunk.
func (k KeptRows) Has(f piece.Remote) (bool, error) {
	for _, c := range k.Cursors {
		own, err := c.At(f.MinTime)
		var block remote.Block
		if err == nil && own == f.Summary {
			block, _, err = c.Remote()
		}
		if err != nil || block == f.Block {
			return err == nil, err
		}
	}
	return false, nil
}

// find returns the row that has just the samples of r's next piece, if there is one.
func (k KeptRows) find(r *read.Reader, start, end int64) (_ piece.Remote, found bool, _ error) {
	p, err := r.Piece(start, end, piece.Summarized)
	for _, c := range k.Cursors {
		if err != nil || p.Count == 0 {
			break
		}
		var own chunk.Summary
		if own, err = c.At(p.MinTime); own == p.Summary {
			block, isRemote, err := c.Remote()
			return piece.Remote{Summary: own, Block: block}, isRemote, err
		}
	}
	return piece.Remote{}, false, err
}

// keepRows adds the series' next pieces for as long as each is a row that can be kept, and moves from past them.
func (w *SegmentWriter) keepRows(row table.Row, r *read.Reader, from *int64, end int64) error {
	for len(w.Kept.Cursors) > 0 {
		kept, found, err := w.Kept.find(r, *from, end)
		if found && err == nil {
			*from, err = kept.MaxTime+1, w.AddRemote(row, kept)
		}
		if !found || err != nil {
			return err
		}
	}
	return nil
}

// Join adds the pages of stubs that have joinedKeys.
func (w *SegmentWriter) Join(stubs []*version.SegmentFile) error {
	for _, f := range stubs {
		out, err := w.writerAt(f.Times.Start, int(f.Size))
		if err == nil {
			err = out.AddPages(f.Open())
		}
		if err != nil {
			return err
		}
	}
	return nil
}
