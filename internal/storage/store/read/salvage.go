package read

import (
	"slices"

	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A Salvager has a reader pass over what is lost, and over what a lost sample may have replaced.
type Salvager struct {
	versions  *version.Set
	reader    *Reader
	replacers []*replacer // in the order of the segments
	codec     piece.Codec
	scratch   piece.MaskScratch
}

// A replacer is a segment that may replace samples of the reader's others.
type replacer struct {
	*SegmentReader
	older  []*version.SegmentFile
	cursor segment.Readable
	lost   []piece.Range // of the current series
}

// NewSalvager returns a salvager for r, which reports the damage that it meets to s.
func NewSalvager(s *version.Set, r *Reader) *Salvager {
	in := &Salvager{versions: s, reader: r}
	for i, f := range r.Segments {
		o := &replacer{SegmentReader: f}
		for _, older := range r.Segments[:i] {
			if older.MayBeShadowedBy(f.SegmentFile) {
				o.older = append(o.older, older.SegmentFile)
			}
		}
		if o.older == nil {
			continue
		}
		o.cursor = segment.Readable{Cursor: r.Cursors.Cursor(f.Open(), 0), Codec: &in.codec, OnLoss: func(times piece.Range, cause error) {
			o.lost = f.AppendDays(o.lost, times)
			_ = s.Notice(cause)
		}}
		in.replacers = append(in.replacers, o)
	}
	return in
}

// FindLosses reads what the replacers have of a series in span. It comes before the reader's focus.
func (in *Salvager) FindLosses(row table.Row, span piece.Range) error {
	for _, o := range in.replacers {
		if o.lost = o.lost[:0]; !o.mayHold(row.Number) {
			continue
		}
		o.cursor.Focus(row.Key, row.Number)
		for t := span.Start; t <= span.End; {
			fragment, err := o.cursor.At(t)
			if err != nil {
				return err
			}
			if fragment.Count == 0 {
				break
			}
			t = fragment.MaxTime + 1
		}
	}
	return nil
}

// layer returns what f is known to have of the current series.
func (in *Salvager) layer(f *SegmentReader) piece.Layer {
	readable := &segment.Readable{Cursor: f.Cursor, Codec: &in.codec, OnLoss: func(_ piece.Range, cause error) { _ = in.versions.Notice(cause) }}
	var doubted []piece.Range
	for _, o := range in.replacers {
		if slices.Contains(o.older, f.SegmentFile) {
			doubted = append(doubted, o.lost...)
		}
	}
	if doubted == nil {
		return readable
	}
	return &piece.Mask{Layer: readable, Deleted: doubted, Scratch: &in.scratch}
}
