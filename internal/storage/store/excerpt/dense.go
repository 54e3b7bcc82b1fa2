package excerpt

import (
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// isDenseIn reports whether the scan picks all series of e.
func (in StandIns) isDenseIn(e *version.Excerpt) bool {
	return e != nil && in.Exact != nil && e.Subject == in.Exact.Name
}

// PrepareDense marks the dense segments of a walk that has just found its first series.
// One without any fetches nothing: each quiet night of --last opens such a scan.
func (in StandIns) PrepareDense(w *read.Walk) error {
	if in.Exact == nil || w.Row.Key == nil {
		return nil
	}
	r, req := w.Reader, w.Req
	dense := version.Where(r.Segments, func(f *read.SegmentReader) bool { return in.isDenseIn(f.Excerpt) })
	if len(dense) > version.MaxDenseParts {
		return nil
	}
	var size, readAhead int64
	for _, f := range dense {
		size, readAhead = size+f.Size, readAhead+f.ReadAhead
		if f.TakeAnnouncement() {
			if err := f.Open().PrefetchAllPages(); err != nil {
				return err
			}
		}
	}
	if req.Thin > 1 || req.Wanted != nil {
		return nil
	}
	for _, f := range dense {
		f.Cursor = f.Pool.DenseCursor(f.Open(), version.DensePageBytes, readAhead*f.Size/size)
		f.IsDense = req.Content == stream.Samples
		r.HasDense = f.IsDense
	}
	if !r.HasDense {
		return nil
	}
	return w.StartBatch()
}
