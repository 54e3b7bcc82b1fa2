package chunk

import (
	"sort"

	"kestrelgrid.example/sluice/internal/model/vector"
)

// AppendBetween appends to dst a chunk with those samples of src that lie from start to end, and returns their summary.
// If there are none, it appends nothing, and the summary's Count is 0. d decodes src, which need not be trusted.
//
// Each export of a local day, and each query of the last hour, cuts a chunk of every series that it reads. So this avoids
// most of the work of decoding a chunk and encoding it anew: it passes over the blocks outside the range, makes floats
// only of the samples that it keeps, and writes their integers on the scale that they have.
func (e *Encoder) AppendBetween(dst, src []byte, start, end int64, d *Decoder) ([]byte, Summary, error) {
	s, isScaled, err := d.readBetween(src, start, end)
	switch {
	case err != nil || s.Len() == 0:
		return dst, Summary{}, err
	case isScaled:
		dst = e.AppendScaled(dst, &s)
	default:
		dst = e.Append(dst, Samples{s.Times, asFloats(s.Integers)})
	}
	return dst, s.Summarize(), nil
}

// SummarizeBetween is Encoder.AppendBetween for a caller that needs no chunk.
func (d *Decoder) SummarizeBetween(src []byte, start, end int64) (Summary, error) {
	s, _, err := d.readBetween(src, start, end)
	if err != nil || s.Len() == 0 {
		return Summary{}, err
	}
	return s.Summarize(), nil
}

// readBetween returns the samples of src from start to end. Unless it could keep
// the chunk's own scale, their times are listed, and their integers are the bits of floats.
func (d *Decoder) readBetween(src []byte, start, end int64) (_ Scaled, isScaled bool, _ error) {
	if s, ok := d.readScaledBetween(src, start, end); ok {
		return s, true, nil
	}
	all, err := d.Decode(src)
	return all.Between(start, end).bits(), false, err
}

// readScaledBetween fails unless src is one well-formed chunk without a table, corrections or exceptions.
func (d *Decoder) readScaledBetween(src []byte, start, end int64) (s Scaled, ok bool) {
	d.src, d.problem = src, ""
	d.version = d.byte()
	scaleByte, count := d.byte(), d.uvarint()
	if d.version == 0 || d.version > Version || count == 0 || count > MaxSamples || scaleByte&correctedBit != 0 && Scale(scaleByte) != FloatBits {
		return s, false // the scale byte of a table has correctedBit too
	}
	d.samples = Samples{resize(d.samples.Times, int(count)), resize(d.samples.Values, int(count))}
	s.Integers = asIntegers(d.samples.Values)
	d.readTimes(&s, d.samples.Times)
	first := sort.Search(s.Len(), func(i int) bool { return s.Time(i) >= start })
	last := max(first, sort.Search(s.Len(), func(i int) bool { return s.Time(i) > end }))
	s.Scale, _ = d.readScale(scaleByte)
	d.readColumnBetween(s.Integers, first, last)
	s.Keep(first, last)
	return s, d.uvarint() == 0 && d.problem == "" && len(d.src) == 0
}

// passLine passes over the next block if it is a line, and returns its last integer, which is where the next block starts from.
// A delta or Rice block has that integer only as the sum of all its residuals.
func (r *reader) passLine(previous int64, count int) (last int64, isLine bool) {
	if len(r.src) == 0 || r.src[0] == runTag || r.src[0] > 64 {
		return 0, false
	}
	tag, offset, step := r.blockHeader()
	width := uint(tag)
	packed := r.bytes(uint64(vector.PackedBytes(count, width)))
	if packed == nil {
		return 0, true
	}
	var residual uint64
	from := uint(count-1) * width
	for i, b := range packed[from/8:] {
		if i == 0 {
			residual = uint64(b) >> (from % 8)
		} else {
			residual |= uint64(b) << (8*uint(i) - from%8)
		}
	}
	return previous + offset + int64(count)*step + int64(residual<<(64-width)>>(64-width)), true
}
