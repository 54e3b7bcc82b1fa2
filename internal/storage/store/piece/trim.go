package piece

import "kestrelgrid.example/sluice/internal/model/chunk"

// A Trimmer is a Layer that holds chunks. It can take a part of a fragment without decoding all of it.
type Trimmer interface {
	// AppendTrimmed returns the summary of the picked fragment's samples in span, with a Count of 0 if there are none.
	// Unless the form is Summarized, it also appends their chunk to dst.
	AppendTrimmed(dst []byte, span Range, form Form, codec *Codec) ([]byte, chunk.Summary, error)
}

// Cuts reports whether a fragment has samples outside r.
func (r Range) Cuts(fragment *chunk.Summary) bool {
	return fragment.MinTime < r.Start || fragment.MaxTime > r.End
}

// AppendPart is Trimmer.AppendTrimmed for any layer, given the summary of its picked fragment.
// Only a fragment that the span cuts gets a new chunk.
func (c *Codec) AppendPart(dst []byte, layer Layer, picked chunk.Summary, span Range, form Form) (_ []byte, _ chunk.Summary, err error) {
	if !span.Cuts(&picked) {
		if form != Summarized {
			dst, err = layer.AppendEncoded(dst, c)
		}
		return dst, picked, err
	}
	if trimmer, ok := layer.(Trimmer); ok {
		return trimmer.AppendTrimmed(dst, span, form, c)
	}
	return c.AppendDecoded(dst, layer, span, form)
}

// AppendTrimmed is Trimmer.AppendTrimmed for a fragment's chunk.
func (c *Codec) AppendTrimmed(dst, encoded []byte, span Range, form Form) ([]byte, chunk.Summary, error) {
	if form != Summarized {
		return c.AppendBetween(dst, encoded, span.Start, span.End, &c.Decoder)
	}
	kept, err := c.SummarizeBetween(encoded, span.Start, span.End)
	return dst, kept, err
}

// AppendDecoded is Trimmer.AppendTrimmed for a layer that has only the samples.
func (c *Codec) AppendDecoded(dst []byte, layer Layer, span Range, form Form) ([]byte, chunk.Summary, error) {
	s, err := layer.Samples(c)
	if s = s.Between(span.Start, span.End); err != nil || s.Len() == 0 {
		return dst, chunk.Summary{}, err
	}
	if form != Summarized {
		dst = c.Append(dst, s)
	}
	return dst, s.Summarize(), nil
}
