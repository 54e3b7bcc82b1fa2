package writeproto

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protowire"

	"kestrelgrid.example/sluice/internal/format/protofield"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// SymbolBytes is the memory that a Decoder holds for each symbol.
const SymbolBytes = 8

// A symbol is a place in the message.
type symbol struct{ from, to uint32 }

type label struct{ name, value []byte }

// A Decoder reads a request's series into arenas. A request can stand for far
// more memory than it takes, since 2.0 names a long label in one byte, so the
// caller works through it one arena at a time.
type Decoder struct {
	request Request
	entries protofield.Scanner
	symbols []symbol

	// The entry that is being read.
	number     int
	labels     []label
	labelBytes int
	disordered bool               // some name is empty, or not after the one before
	name       *symbol            // a 2.0 label's name, while its value is awaited
	samples    protofield.Scanner // stands on the next sample
	left       int                // samples
}

// NewDecoder returns a decoder that reads r's message in place.
func NewDecoder(r Request) *Decoder {
	d := &Decoder{request: r, entries: protofield.Scan(r.message), symbols: make([]symbol, 0, r.Symbols)}
	for fields := d.entries; len(d.symbols) < r.Symbols && fields.Next(); {
		if fields.Tag == v2Symbol {
			from := uint32(cap(r.message) - cap(fields.Bytes))
			d.symbols = append(d.symbols, symbol{from, from + uint32(len(fields.Bytes))})
		}
	}
	return d
}

// ErrFull says that the next series needs an emptier arena.
var ErrFull = errors.New("the arena is full")

// Next returns samples of one series, in the order that they were sent and in
// arena's memory. A long series may take several calls. The key is valid.
//
// The error is io.EOF at the end, ErrFull, or else says what was left out. Only
// io.EOF is final.
func (d *Decoder) Next(arena *Arena) (series.Key, chunk.Samples, error) {
	for d.left == 0 {
		if !d.entries.Next() {
			return nil, chunk.Samples{}, io.EOF
		}
		if d.entries.Tag == d.request.seriesTag() {
			if err := d.open(d.entries.Bytes); err != nil {
				return nil, chunk.Samples{}, err
			}
		}
	}
	key, ok := arena.key(d.labels, d.labelBytes)
	if !ok {
		return nil, chunk.Samples{}, ErrFull
	}
	// Validate parses the key again, so it is kept for those that may fail it.
	if d.disordered || len(key) == 0 || !utf8.Valid(key) {
		if err := key.Validate(); err != nil {
			d.left = 0
			return nil, chunk.Samples{}, &refusal{d, err}
		}
	}
	samples := arena.take(d.left)
	for i := range samples.Times {
		for d.samples.Tag != protofield.SeriesSample { // open has counted one more
			d.samples.Next()
		}
		var bits uint64
		samples.Times[i], bits, _ = decodeSample(d.samples.Bytes) // open has checked it
		samples.Values[i] = math.Float64frombits(bits)
		d.samples.Next()
	}
	d.left -= samples.Len()
	return key, samples, nil
}

// open reads an entry's labels and counts its samples. Its error names what
// cannot be stored; d.left says whether anything can.
func (d *Decoder) open(entry []byte) error {
	d.number++
	d.labels, d.labelBytes, d.disordered, d.name = d.labels[:0], 0, false, nil
	var err error
	samples, unstored := 0, ""
	fields, v2 := protofield.Scan(entry), d.request.version == V2
	for err == nil && fields.Next() {
		switch tag := fields.Tag; {
		case tag == protofield.SeriesSample:
			if samples++; samples == 1 {
				d.samples = fields
			}
			if !usualSample(fields.Bytes) {
				_, _, err = decodeSample(fields.Bytes)
			}
		case !v2 && tag == protofield.SeriesLabel:
			err = d.readLabel(fields.Bytes)
		case v2 && tag == v2References:
			err = d.readReferences(fields.Bytes)
		case v2 && tag == v2Reference:
			err = d.addReference(fields.Number)
		case v2 && tag == v2Histogram, !v2 && tag == v1Histogram:
			unstored = "native histograms are not stored; send classic ones"
		case v2 && tag == v2Exemplar: // 1.0 does not define exemplars, and promises nothing for them
			unstored = "exemplars are not stored; turn send_exemplars off"
		}
	}
	switch {
	case err != nil:
		return &refusal{d, err}
	case fields.Err() != nil:
		return &refusal{d, fields.Err()}
	case d.name != nil:
		return &refusal{d, errors.New("the number of label references is odd")}
	}
	// Some senders leave labels unsorted, and Prometheus accepts that.
	if d.disordered {
		slices.SortFunc(d.labels, func(a, b label) int { return bytes.Compare(a.name, b.name) })
	}
	d.left = samples
	if v2 && samples == 0 && unstored == "" {
		unstored = "it has no samples"
	}
	if unstored != "" {
		return &refusal{d, errors.New(unstored)}
	}
	return nil
}

func (d *Decoder) readLabel(message []byte) error {
	// Nearly every label is a short name and then a short value.
	if m := message; len(m) >= 4 && len(m) < 0x80 && m[0] == byte(protofield.LabelName) {
		if at := 2 + int(m[1]); at+2 <= len(m) && m[at] == byte(protofield.LabelValue) && at+2+int(m[at+1]) == len(m) {
			return d.addLabel(m[2:at], m[at+2:])
		}
	}
	var l label
	fields := protofield.Scan(message)
	for fields.Next() {
		switch fields.Tag {
		case protofield.LabelName:
			l.name = fields.Bytes
		case protofield.LabelValue:
			l.value = fields.Bytes
		}
	}
	if err := fields.Err(); err != nil {
		return err
	}
	return d.addLabel(l.name, l.value)
}

func (d *Decoder) readReferences(packed []byte) error {
	for len(packed) > 0 {
		reference, n := protowire.ConsumeVarint(packed)
		if n < 0 {
			return protofield.ErrMalformed
		}
		if err := d.addReference(reference); err != nil {
			return err
		}
		packed = packed[n:]
	}
	return nil
}

// addReference takes a label's name, or the value that completes it.
func (d *Decoder) addReference(reference uint64) error {
	if reference >= uint64(len(d.symbols)) {
		return fmt.Errorf("label reference %d lies beyond the %d symbols", reference, len(d.symbols))
	}
	if d.name == nil {
		d.name = &d.symbols[reference]
		return nil
	}
	name, value := d.name, d.symbols[reference]
	d.name = nil
	return d.addLabel(d.request.message[name.from:name.to], d.request.message[value.from:value.to])
}

func (d *Decoder) addLabel(name, value []byte) error {
	if len(value) == 0 { // the same as no label
		return nil
	}
	if len(d.labels) == series.MaxLabels {
		return fmt.Errorf("it has more than the limit of %d labels", series.MaxLabels)
	}
	if n := len(d.labels); len(name) == 0 || n > 0 && bytes.Compare(d.labels[n-1].name, name) >= 0 {
		d.disordered = true
	}
	d.labels = append(d.labels, label{name, value})
	if d.labelBytes += len(name) + len(value); d.labelBytes > series.MaxLabelBytes {
		return fmt.Errorf("its labels take more than the limit of %d bytes", series.MaxLabelBytes)
	}
	return nil
}

// usualSample reports whether message is a value followed by a time between
// 1971 and 2109, whose varint takes six bytes.
func usualSample(m []byte) bool {
	return len(m) == 16 && m[0] == byte(protofield.SampleValue) && m[9] == byte(protofield.SampleTime) &&
		m[10]&m[11]&m[12]&m[13]&m[14] >= 0x80 && m[15] < 0x80
}

func decodeSample(message []byte) (t int64, bits uint64, err error) {
	if m := message; usualSample(m) {
		t = int64(m[10]&0x7F) | int64(m[11]&0x7F)<<7 | int64(m[12]&0x7F)<<14 | int64(m[13]&0x7F)<<21 | int64(m[14]&0x7F)<<28 | int64(m[15])<<35
		return t, binary.LittleEndian.Uint64(m[1:]), nil
	}
	fields := protofield.Scan(message)
	for fields.Next() {
		switch fields.Tag {
		case protofield.SampleValue:
			bits = fields.Number
		case protofield.SampleTime:
			t = int64(fields.Number)
		}
	}
	return t, bits, fields.Err()
}

// A refusal names the decoder's current entry, so it is valid until the next call
// of Next. Its text is made on demand, since few of a request's refusals are shown.
type refusal struct {
	decoder *Decoder
	cause   error
}

func (r *refusal) Error() string {
	const shown = 8
	labels := r.decoder.labels
	var pairs []string
	for _, l := range labels[:min(len(labels), shown)] {
		pairs = append(pairs, fmt.Sprintf("%.64q=%.64q", l.name, l.value))
	}
	if len(labels) > shown {
		pairs = append(pairs, "...")
	}
	return fmt.Sprintf("series %d {%s}: %v", r.decoder.number, strings.Join(pairs, ","), r.cause)
}
