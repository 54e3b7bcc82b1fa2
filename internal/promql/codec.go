package promql

import (
	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	loops "kestrelgrid.example/sluice/internal/model/vector"
	"kestrelgrid.example/sluice/internal/promql/aggregate"
)

// A codec turns columns and partials into records, and back. It writes only the steps that its span holds.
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
func (c *codec) writePartial(key series.Key, first int, p *aggregate.Partial, send func(stream.Record) error) error {
	if values := p.Values(); values != nil {
		return c.writeColumn(key, first, values, send)
	}
	perRecord := p.CellSteps()
	for from := max(c.span.firstWanted(c.grid, key)-first, 0); from < p.Steps(); from += perRecord {
		to := min(from+perRecord, p.Steps())
		if c.body = p.AppendCell(c.body[:0], from, to); len(c.body) == 0 {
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
	for i := 0; i < points.Len(); {
		t, n := points.Times[i], 1
		if c.grid.AreEven() {
			n = loops.FollowsLine(points.Times[i:], t-c.grid.Step, c.grid.Step)
		}
		copy(c.values[c.grid.Through(t)-1-first:], points.Values[i:i+n])
		i += n
	}
	return c.values, nil
}

// readInto adds a Piece or a Cell to the partial of its block.
func (c *codec) readInto(p *aggregate.Partial, record stream.Record) error {
	if record.Kind() == stream.Piece {
		values, err := c.readColumn(record)
		if err != nil {
			return err
		}
		return p.Add(aggregate.Unique, values)
	}
	steps := record.Summary().Count
	if steps > blockSteps {
		return errMalformed
	}
	c.values = blank(c.values, steps)
	return p.MergeCell(record.Chunk(), c.stepOf(record)%blockSteps, c.values)
}
