package chunk

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"kestrelgrid.example/sluice/internal/model/vector"
)

// ErrMalformed is wrapped by every error of a Decoder.
var ErrMalformed = errors.New("malformed chunk")

// A Decoder turns chunks of any version into samples. The zero value is ready. It grows
// to 25 KiB, or 41 with corrections and tables, and up to 28 more with DecodeScaled. Then it allocates nothing.
type Decoder struct {
	reader
	wanted goal

	samples Samples
	summary Summary
	scaled  Scaled // the chunks read, if their integers are wanted
	chunk   Scaled // the last of them
	last    int64  // the time of its last sample
	newest  byte   // the newest version among the chunks read

	integers, corrections, entries []int64
	table                          Table
}

// A goal says what a Decoder's caller wants.
type goal struct{ samples, summary, integers bool }

// Decode returns the samples in src, which need not be trusted. It holds a chunk,
// or several in time order with MaxSamples samples in all. The samples are valid
// until the next call.
func (d *Decoder) Decode(src []byte) (Samples, error) {
	err := d.read(src, goal{samples: true})
	return d.samples, err
}

// DecodeAndSummarize is Decode and then Samples.Summarize, in less time.
func (d *Decoder) DecodeAndSummarize(src []byte) (Samples, Summary, error) {
	err := d.read(src, goal{samples: true, summary: true})
	return d.samples, d.summary, err
}

// Summarize is DecodeAndSummarize for a caller that has no use for the samples.
func (d *Decoder) Summarize(src []byte) (Summary, error) {
	err := d.read(src, goal{summary: true})
	return d.summary, err
}

// DecodeScaled is DecodeAndSummarize for a caller that can use the chunk's own
// integers, and times that are not listed. It returns their values too. If no
// one scale gives all the values, as with a staleness marker among decimals, the scale is FloatBits.
func (d *Decoder) DecodeScaled(src []byte) (Scaled, []float64, Summary, error) {
	if err := d.read(src, goal{summary: true, integers: true}); err != nil {
		return Scaled{}, nil, Summary{}, err
	}
	return d.scaled, d.samples.Values, d.summary, nil
}

// IsVersion1 reports whether the chunks in src, which hold count samples, are all of version 1.
// It decodes them only if there are several.
func (d *Decoder) IsVersion1(src []byte, count int) bool {
	return len(src) > 0 && src[0] == 1 && (IsSingle(src, count) || d.read(src, goal{}) == nil && d.newest == 1)
}

// IsSingle reports whether the first chunk in src has all of its count samples.
func IsSingle(src []byte, count int) bool {
	first, _ := binary.Uvarint(src[min(2, len(src)):]) // after the version and the scale
	return first == uint64(count)
}

func (d *Decoder) read(src []byte, wanted goal) error {
	d.src, d.problem = src, ""
	d.wanted, d.summary, d.newest = wanted, Summary{}, 0
	d.samples.Reset()
	d.readChunk()
	for len(d.src) > 0 {
		d.readChunk()
	}
	if d.problem != "" {
		d.samples.Reset()
		return fmt.Errorf("%w: %s", ErrMalformed, d.problem)
	}
	return nil
}

func (d *Decoder) readChunk() {
	d.version = d.byte()
	scaleByte := d.byte()
	count := d.uvarint()
	d.newest = max(d.newest, d.version)
	switch {
	case d.version == 0 || d.version > Version:
		d.fail(fmt.Sprintf("version %d, but this program reads up to version %d", d.version, Version))
	case count == 0 || count > uint64(MaxSamples-d.samples.Len()):
		d.fail("sample count out of range")
	default:
		d.readSamples(int(count), scaleByte)
	}
}

func (d *Decoder) readSamples(count int, scaleByte byte) {
	at := d.samples.Len()
	d.samples = Samples{resize(d.samples.Times, at+count), resize(d.samples.Values, at+count)}
	times, values := d.samples.Times[at:], d.samples.Values[at:]
	s := &d.chunk
	*s = Scaled{Integers: asIntegers(values)}
	if d.wanted.integers && Scale(scaleByte) != FloatBits {
		d.integers = resize(d.integers, at+count)
		s.Integers = d.integers[at:]
	}

	d.readTimes(s, times)
	if at > 0 && s.Time(0) <= d.last {
		d.fail("times do not rise")
	}
	d.last = s.Time(count - 1)
	if scaleByte == tableScale && d.version > 1 {
		d.readTable(s)
	} else {
		s.Scale = d.readValues(s.Integers, scaleByte)
	}

	if d.wanted.summary {
		d.summary.Join(s.SummarizeInto(values))
	} else {
		s.Scale.floats(values, s.Integers)
	}
	if d.wanted.samples {
		s.ListTimes(times)
	}
	switch {
	case d.wanted.integers && at == 0:
		d.scaled = *s
	case d.wanted.integers:
		d.joinChunk()
	}
}

// joinChunk appends d.chunk to d.scaled. A piece of a day that is not merged yet has a chunk from each segment,
// and those nearly always share their scale and their step.
func (d *Decoder) joinChunk() {
	all, next := &d.scaled, &d.chunk
	if all.Times != nil || next.Times != nil || next.Step != all.Step || next.First != all.Time(all.Len()) {
		all.ListTimes(d.samples.Times)
		next.ListTimes(d.samples.Times[all.Len():])
		all.Times = d.samples.Times
	}
	if all.Integers, all.Table = d.integers, nil; next.Scale != all.Scale || all.Scale == FloatBits {
		all.Integers, all.Scale = asIntegers(d.samples.Values), FloatBits
	}
}

// readTimes sets the times of s, and lists them in space unless they are even.
func (r *reader) readTimes(s *Scaled, space []int64) {
	if r.readEvenTimes(s) {
		return
	}
	r.readColumn(space)
	s.Times = space
	if !vector.Rises(space[1:], space[0]) {
		r.fail("times do not rise")
	}
}

// readEvenTimes reads a column if it is one run that rises without wrapping around.
func (r *reader) readEvenTimes(s *Scaled) bool {
	column := r.src
	if len(column) < 2 || column[0] != noUnit || column[1] != runTag {
		return false
	}
	r.src = column[2:]
	start, step, n := r.varint(), r.varint(), r.uvarint()
	s.First, s.Step = start+step, step
	if n == uint64(s.Len()) && step > 0 && step < math.MaxInt64/MaxSamples && s.First <= s.Time(s.Len()-1) {
		return true
	}
	if r.problem == "" {
		r.src = column
	}
	return false
}
