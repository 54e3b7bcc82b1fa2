package piece

import (
	"math"

	"kestrelgrid.example/sluice/internal/model/chunk"
)

// A Range is the times from Start to End, both inclusive.
type Range struct{ Start, End int64 }

// Overlaps reports whether the two ranges share a time.
func (r Range) Overlaps(other Range) bool { return max(r.Start, other.Start) <= min(r.End, other.End) }

// Hull returns the least range that holds both.
func (r Range) Hull(other Range) Range {
	return Range{min(r.Start, other.Start), max(r.End, other.End)}
}

// A Mask is a Layer without the samples that were deleted or replaced after it was written.
// It decodes only the fragments that those touch.
type Mask struct {
	Layer   Layer
	Deleted []Range
	// Replacements are later layers. Their times are left out.
	Replacements []Layer
	// Scratch may be shared by the masks of one goroutine.
	Scratch *MaskScratch

	touched bool // the picked fragment may have lost samples
}

// MaskScratch is memory for masks. The zero value is ready.
type MaskScratch struct {
	codec Codec
	kept  chunk.Samples
}

// At implements Layer.
func (m *Mask) At(t int64) (chunk.Summary, error) {
	for {
		s, err := m.Layer.At(t)
		if err != nil || s.Count == 0 {
			return s, err
		}
		span := Range{s.MinTime, s.MaxTime}
		if end, covered := m.covers(span); covered {
			t = end + 1
			continue
		}
		m.touched, err = m.touches(span)
		if err != nil || !m.touched {
			return s, err
		}
		kept, err := m.Samples(&m.Scratch.codec)
		if err != nil {
			return s, err
		}
		if n := kept.Len(); n > 0 && kept.Times[n-1] >= t {
			return kept.Summarize(), nil
		}
		t = s.MaxTime + 1
	}
}

// MayHide is false only if the mask takes nothing from its layer. It reads no chunk.
func (m *Mask) MayHide() (bool, error) {
	for t := int64(math.MinInt64); ; {
		s, err := m.Layer.At(t)
		if err != nil || s.Count == 0 {
			return false, err
		}
		if touched, err := m.touches(Range{s.MinTime, s.MaxTime}); touched || err != nil {
			return touched, err
		}
		t = s.MaxTime + 1
	}
}

// keptEnd looks in r for the first or last sample of a fragment that has lost others. It reads no chunk.
func (m *Mask) keptEnd(r Range) (_ int64, found bool, _ error) {
	for t := r.Start; ; {
		s, err := m.Layer.At(t)
		if err != nil || s.Count == 0 || s.MinTime > r.End {
			return 0, false, err
		}
		span := Range{s.MinTime, s.MaxTime}
		if end, covered := m.covers(span); covered {
			t = end + 1
			continue
		}
		if touched, err := m.touches(span); !touched || err != nil {
			return 0, false, err
		}
		for _, end := range [...]Range{{s.MinTime, s.MinTime}, {s.MaxTime, s.MaxTime}} {
			if touched, err := m.touches(end); err != nil || !touched && end.Overlaps(r) {
				return end.Start, err == nil, err
			}
		}
		return 0, false, nil
	}
}

// covers reports whether one deletion takes all of span, and where that deletion ends.
func (m *Mask) covers(span Range) (end int64, covered bool) {
	for _, r := range m.Deleted {
		if r.Start <= span.Start && span.End <= r.End {
			return r.End, true
		}
	}
	return 0, false
}

func (m *Mask) touches(span Range) (bool, error) {
	for _, r := range m.Deleted {
		if r.Overlaps(span) {
			return true, nil
		}
	}
	for _, later := range m.Replacements {
		s, err := later.At(span.Start)
		if err != nil {
			return false, err
		}
		if s.Count > 0 && s.MinTime <= span.End {
			return true, nil
		}
	}
	return false, nil
}

// AppendEncoded implements Layer.
func (m *Mask) AppendEncoded(dst []byte, codec *Codec) ([]byte, error) {
	if !m.touched {
		return m.Layer.AppendEncoded(dst, codec)
	}
	kept, err := m.Samples(codec)
	if err != nil {
		return dst, err
	}
	return codec.Append(dst, kept), nil
}

// Samples implements Layer.
func (m *Mask) Samples(codec *Codec) (chunk.Samples, error) {
	all, err := m.Layer.Samples(codec)
	if err != nil || !m.touched {
		return all, err
	}
	kept := &m.Scratch.kept
	kept.Reset()
	for i, t := range all.Times {
		if _, deleted := m.covers(Range{t, t}); !deleted {
			kept.Append(t, all.Values[i])
		}
	}
	span := Range{all.Times[0], all.Times[all.Len()-1]}
	for _, later := range m.Replacements {
		if err := subtract(kept, later, span, codec); err != nil {
			return chunk.Samples{}, err
		}
	}
	return *kept, nil
}

// subtract removes from s, which lies in span, the times at which layer has a sample.
func subtract(s *chunk.Samples, layer Layer, span Range, codec *Codec) error {
	for t := span.Start; t <= span.End; {
		fragment, err := layer.At(t)
		if err != nil || fragment.Count == 0 || fragment.MinTime > span.End {
			return err
		}
		other, err := layer.Samples(codec)
		if err != nil {
			return err
		}
		all, times := *s, other.Times
		s.Reset()
		for i, t := range all.Times {
			for len(times) > 0 && times[0] < t {
				times = times[1:]
			}
			if len(times) == 0 || times[0] != t {
				s.Append(t, all.Values[i])
			}
		}
		t = fragment.MaxTime + 1
	}
	return nil
}
