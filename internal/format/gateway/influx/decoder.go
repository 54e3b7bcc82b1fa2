// Package influx turns InfluxDB's line protocol into series.
//
// The line
//
//	meter,feeder=f1 kw=3.5,value=230i,closed=t 1767225600000000000
//
// gives one sample each to meter_kw, meter and meter_closed, all with the label feeder="f1".
// A line that is malformed is refused whole. A field that no float can hold is refused by itself.
//
// InfluxData's own parser defines what a line means. Lines without escapes, quotes or stray spaces,
// which are nearly all, take a shorter way, and a fuzz test holds that to the parser's results.
package influx

import (
	"errors"
	"fmt"
	"io"

	"kestrelgrid.example/sluice/internal/format/gateway"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// The limits on one line.
const (
	MaxLineBytes = 256 << 10
	MaxFields    = 10_000
)

// DecoderBytes bounds the memory of a Decoder for a message of the given size.
func DecoderBytes(messageBytes int) int64 {
	const perLineByte = 11 // for its fields, a copy without its text, and for the parser's copies of what it unescapes or quotes in an error
	return gateway.LabelsBytes + perLineByte*int64(min(messageBytes, MaxLineBytes))
}

// Options are what a request says about all of its lines.
type Options struct {
	Precision Precision
	// Now, in milliseconds, is the time of a line that has none.
	Now int64
	// Database and Policy, if not empty, become the labels db and rp. InfluxDB keeps a series apart for each pair of a
	// database and a retention policy, and users keep sums under the same names as the readings, in another policy.
	Database, Policy []byte
}

// A field is one of a line's values. Its reason is set if it cannot be saved.
type field struct {
	name   []byte
	value  float64
	reason *unsavable
}

type unsavable struct {
	reason gateway.Reason
	cause  error
}

var (
	text    = &unsavable{gateway.Text, errors.New("text is not stored; leave it out, or add ignore_text=true to the URL")}
	inexact = &unsavable{gateway.Inexact, errors.New("the integer has more digits than a float holds exactly")}

	errLongLine      = fmt.Errorf("it is longer than the limit of %d bytes", MaxLineBytes)
	errTooManyFields = fmt.Errorf("it has more than the limit of %d fields", MaxFields)

	databaseLabel, policyLabel = []byte("db"), []byte("rp")
)

// A Decoder reads a message's fields one at a time, in place.
type Decoder struct {
	options Options
	lines   splitter

	// The line that is being read.
	measurement []byte
	labels      gateway.Labels
	badLabels   error
	fields      []field
	given       int // of the fields

	time    [1]int64
	value   [1]float64
	samples chunk.Samples
	refusal gateway.Refusal
}

// NewDecoder returns a decoder of message.
func NewDecoder(message []byte, options Options) *Decoder {
	d := &Decoder{options: options, lines: splitter{rest: message}}
	d.samples = chunk.Samples{Times: d.time[:], Values: d.value[:]}
	return d
}

// Next returns a field's series and its one sample, which last until the next call.
// The error is io.EOF at the end, or else a *gateway.Refusal, after which the caller goes on.
func (d *Decoder) Next() (series.Key, *chunk.Samples, error) {
	for d.given == len(d.fields) {
		line, ok := d.lines.next()
		if !ok {
			return nil, nil, io.EOF
		}
		if err := d.readLine(line); err != nil {
			d.fields = d.fields[:0]
			return d.refuse(gateway.Malformed, err)
		}
	}
	f := &d.fields[d.given]
	if d.given++; f.reason != nil {
		return d.refuse(f.reason.reason, f.reason.cause)
	}
	if d.badLabels != nil {
		return d.refuse(gateway.BadLabels, d.badLabels)
	}
	separator, suffix := "_", f.name
	if string(f.name) == "value" {
		separator, suffix = "", nil
	}
	key, err := d.labels.Key(d.measurement, separator, suffix)
	if err != nil {
		return d.refuse(gateway.BadLabels, err)
	}
	d.value[0] = f.value
	return key, &d.samples, nil
}

// readLine takes a line's labels, fields and time. A comment or an empty line has no fields.
func (d *Decoder) readLine(line []byte) error {
	if d.resetLine(); len(line) > MaxLineBytes {
		return errLongLine
	}
	if !d.readUsual(line) {
		d.resetLine()
		if err := d.parse(line); err != nil {
			return err
		}
	}
	d.labels.Merge(databaseLabel, d.options.Database)
	d.labels.Merge(policyLabel, d.options.Policy)
	d.badLabels = d.labels.Seal()
	return nil
}

func (d *Decoder) resetLine() {
	d.labels.Reset()
	d.fields, d.given = d.fields[:0], 0
}

func (d *Decoder) refuse(reason gateway.Reason, cause error) (series.Key, *chunk.Samples, error) {
	d.refusal = gateway.Refusal{Reason: reason, Cause: cause, Place: linePosition{d}}
	return nil, nil, &d.refusal
}

// A linePosition names the line or the field that a decoder has last read.
type linePosition struct{ *Decoder }

func (p linePosition) String() string {
	if p.given == 0 {
		return fmt.Sprintf("line %d", p.lines.number)
	}
	return fmt.Sprintf("line %d, field %.64q of %.64q", p.lines.number, p.fields[p.given-1].name, p.measurement)
}
