package promql

import (
	"encoding/binary"
	"math"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A codec turns columns and partials into records, and back. It writes only the steps that its span holds.
//
// The body of a Cell record is a partial's columns: for each its quantity in one byte,
// and the bits of a float for each step. Averages and rates hardly compress, and
// the root, which adds up every cell, saves the decoding.
type codec struct {
	grid grid
	span span

	encoder chunk.Encoder
	decoder chunk.Decoder
	points  chunk.Samples
	values  []float64
	body    []byte
	record  stream.Record
}

// maxCellBytes limits the body of a Cell record.
const maxCellBytes = 30 << 10

// writeColumn sends the points of values as a Piece, if there are any.
func (c *codec) writeColumn(key series.Key, first int, values []float64, send func(stream.Record) error) error {
	skip := min(max(c.span.firstWanted(c.grid, key)-first, 0), len(values))
	c.points.Reset()
	c.grid.appendPoints(&c.points, first+skip, values[skip:])
	return c.writePoints(key, send)
}

func (c *codec) writePoints(key series.Key, send func(stream.Record) error) error {
	if c.points.Len() == 0 {
		return nil
	}
	if len(key) > series.MaxKeyBytes {
		return fault.New(fault.BadRequest, "the labels of %.200v are too long to be grouped or matched", groupOf(key))
	}
	c.body = c.encoder.Append(c.body[:0], c.points)
	c.record = stream.AppendPiece(c.record[:0], key, c.points.Summarize(), c.body)
	return send(c.record)
}

// writePartial sends p as Cell records, each with all that is known of its steps.
func (c *codec) writePartial(key series.Key, first int, p *partial, send func(stream.Record) error) error {
	if values := p.find(quantityValue, 0); values != nil {
		return c.writeColumn(key, first, values, send)
	}
	perRecord := max((maxCellBytes/len(p.columns)-1)/8, 1)
	for from := max(c.span.firstWanted(c.grid, key)-first, 0); from < p.steps; from += perRecord {
		to := min(from+perRecord, p.steps)
		c.body = c.body[:0]
		var seen [quantities]bool
		for _, column := range p.columns {
			c.appendCellColumn(column.quantity, column.values[from:to], seen[column.quantity])
			seen[column.quantity] = true
		}
		if len(c.body) == 0 {
			continue
		}
		summary := chunk.Summary{
			Count: to - from, MinTime: c.grid.Time(first + from), MaxTime: c.grid.Time(first + to - 1),
		}
		c.record = stream.AppendCell(c.record[:0], key, summary, c.body)
		if err := send(c.record); err != nil {
			return err
		}
	}
	return nil
}

// appendCellColumn leaves out a column without values. In a remainder, which is any
// column of a sum but the first, zero is no value: it must not give a step a point.
func (c *codec) appendCellColumn(q quantity, values []float64, isRemainder bool) {
	body, hasValue := c.body, false
	body = append(body, byte(q))
	for _, v := range values {
		if isRemainder && v == 0 {
			v = absent
		}
		hasValue = hasValue || !isAbsent(v)
		body = binary.LittleEndian.AppendUint64(body, math.Float64bits(v))
	}
	if hasValue {
		c.body = body
	}
}

var errMalformed = fault.New(fault.Internal, "a record does not fit the query's steps")

// stepOf returns the step at which a record begins.
func (c *codec) stepOf(record stream.Record) int {
	return c.grid.Through(record.First().Time) - 1
}

// readColumn returns the values of a Piece's block, which are valid until the next call.
func (c *codec) readColumn(record stream.Record) ([]float64, error) {
	points, err := record.Samples(&c.decoder)
	if err != nil {
		return nil, err
	}
	step := c.stepOf(record)
	first := blockOf(step)
	steps := c.grid.blockLen(first)
	if step < 0 || points.Times[points.Len()-1] > c.grid.Time(first+steps-1) {
		return nil, errMalformed
	}
	if points.Len() == steps {
		return points.Values, nil
	}
	c.values = blank(c.values, steps)
	for i, t := range points.Times {
		c.values[c.grid.Through(t)-1-first] = points.Values[i]
	}
	return c.values, nil
}

// readInto adds a Piece or a Cell to the partial of its block.
func (c *codec) readInto(p *partial, record stream.Record) error {
	if record.Kind() == stream.Piece {
		values, err := c.readColumn(record)
		if err != nil {
			return err
		}
		return p.merge(quantityValue, 0, values)
	}
	offset, steps := c.stepOf(record)%blockSteps, record.Summary().Count
	if offset < 0 || offset+steps > p.steps {
		return errMalformed
	}
	c.values = blank(c.values, steps)
	for body := record.Chunk(); len(body) > 0; body = body[1+8*steps:] {
		if len(body) < 1+8*steps || quantity(body[0]) >= quantities {
			return errMalformed
		}
		for i := range c.values {
			c.values[i] = math.Float64frombits(binary.LittleEndian.Uint64(body[1+8*i:]))
		}
		if err := p.merge(quantity(body[0]), offset, c.values); err != nil {
			return err
		}
	}
	return nil
}
