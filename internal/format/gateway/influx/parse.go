package influx

import (
	"errors"
	"unicode/utf8"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"kestrelgrid.example/sluice/internal/format/gateway"
)

// parse reads any one line, with InfluxData's parser.
func (d *Decoder) parse(line []byte) error {
	if !utf8.Valid(line) {
		line = withoutText(line) // text is never stored, so its encoding must not cost the line's numbers
	}
	parser := lineprotocol.NewDecoderWithBytes(line)
	if !parser.Next() {
		return nil
	}
	err := d.parseSections(parser)
	if located, ok := errors.AsType[*lineprotocol.DecodeError](err); ok {
		return located.Err // its line number would always be 1
	}
	if err == nil && parser.Next() {
		return errors.New("it has a string that does not end where it should")
	}
	return err
}

func (d *Decoder) parseSections(parser *lineprotocol.Decoder) (err error) {
	if d.measurement, err = parser.Measurement(); err != nil {
		return err
	}
	for {
		name, value, err := parser.NextTag()
		if err != nil {
			return err
		}
		if name == nil {
			break
		}
		d.labels.Add(name, value)
	}
	for {
		name, value, err := parser.NextField()
		if err != nil {
			return err
		}
		if name == nil {
			break
		}
		if len(d.fields) == MaxFields {
			return errTooManyFields
		}
		d.fields = append(d.fields, fieldOf(name, value))
	}
	stamp, err := parser.TimeBytes()
	if err != nil {
		return err
	}
	return d.readTime(stamp)
}

func fieldOf(name []byte, value lineprotocol.Value) field {
	f := field{name: name}
	switch value.Kind() {
	case lineprotocol.Float:
		f.value = value.FloatV()
	case lineprotocol.Int:
		if f.value = float64(value.IntV()); !gateway.IsExact(gateway.Magnitude(value.IntV())) {
			f.reason = inexact
		}
	case lineprotocol.Uint:
		if f.value = float64(value.UintV()); !gateway.IsExact(value.UintV()) {
			f.reason = inexact
		}
	case lineprotocol.Bool:
		if value.BoolV() {
			f.value = 1
		}
	default:
		f.reason = text
	}
	return f
}
