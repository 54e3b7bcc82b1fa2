package promql

import (
	"bytes"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql/aggregate"
)

// A cell is all the records of one key and block so far. The first is decoded only when
// a second comes, so a series that has its labels to itself passes through as bytes.
type cell struct {
	record  stream.Record
	partial aggregate.Partial
}

func (c *cell) isDecoded() bool { return !c.partial.IsEmpty() }

func (c *cell) reset(steps int) {
	c.record = c.record[:0]
	c.partial.Reset(steps)
}

func (c *cell) add(codec *codec, record stream.Record) error {
	if len(c.record) == 0 && !c.isDecoded() {
		c.record = append(c.record, record...)
		return nil
	}
	if err := c.decode(codec); err != nil {
		return err
	}
	return codec.readInto(&c.partial, record)
}

func (c *cell) decode(codec *codec) error {
	record := c.record
	c.record = record[:0]
	if len(record) == 0 {
		return nil
	}
	return codec.readInto(&c.partial, record)
}

func (c *cell) write(codec *codec, key series.Key, first int, send func(stream.Record) error) error {
	switch {
	case c.isDecoded():
		return codec.writePartial(key, first, &c.partial, send)
	case len(c.record) > 0:
		return send(c.record)
	}
	return nil
}

// A cellFolder combines the neighbours of a merged stream that have the same key and block.
type cellFolder struct {
	env   *Env
	codec codec
	key   series.Key // empty before the first record
	first int
	cell  cell
	// gaps are held back until the cell has been sent. A shard is not read again after its
	// gap, so a stream that broke between the two would lose that shard's part of the cell.
	gaps []stream.Record
}

// run calls flush for each cell once the merge has shown a record beyond it, which
// means that every input is past it. It passes gaps to send.
func (f *cellFolder) run(in records, flush func() error, send func(stream.Record) error) error {
	memory := f.env.hold("one group's sums")
	defer memory.release()
	finishCell := func() error {
		if len(f.key) > 0 {
			if err := flush(); err != nil {
				return err
			}
		}
		for ; len(f.gaps) > 0; f.gaps = f.gaps[1:] {
			if err := send(f.gaps[0]); err != nil {
				return err
			}
		}
		return nil
	}
	err := in(func(record stream.Record) error {
		if record.Kind() == stream.Gap {
			f.gaps = append(f.gaps, bytes.Clone(record))
			return nil
		}
		first := blockOf(f.codec.stepOf(record))
		if first != f.first || !bytes.Equal(record.Key(), f.key) {
			if err := finishCell(); err != nil {
				return err
			}
			f.key, f.first = append(f.key[:0], record.Key()...), first
			f.cell.reset(f.codec.grid.blockLen(first))
		}
		if err := f.cell.add(&f.codec, record); err != nil {
			return err
		}
		excess := max(0, f.cell.partial.Bytes()-freeStepBytes*f.codec.grid.blockLen(0)) + keyCopies*max(0, len(f.key)-freeKeyBytes)
		return memory.resize(max(memory.bytes, int64(excess)))
	})
	if err != nil {
		return err
	}
	return finishCell()
}

// A cellFolder's fixed share of memory covers the cell of an average of ordinary readings, and its copies of a usual key.
const (
	foldBaseBytes, foldStepBytes = 28 << 10, 152
	freeStepBytes                = 32
	freeKeyBytes, keyCopies      = 1 << 10, 4
)

// foldBytes returns the fixed share of a cellFolder on g.
func foldBytes(g grid) int { return foldBaseBytes + g.blockLen(0)*foldStepBytes }

// fold returns in, which is a merge of streams, with one cell for each key and block.
func fold(env *Env, g grid, s span, in records) records {
	return func(send func(stream.Record) error) error {
		f := &cellFolder{env: env, codec: codec{grid: g, span: s}}
		return f.run(in, func() error { return f.cell.write(&f.codec, f.key, f.first, send) }, send)
	}
}

// finish folds in for the last time, and returns the values. With l.Members, a column's key is its position.
func finish(env *Env, l *layout, in records) columns {
	return func(emit func(column) error) error {
		f := &cellFolder{env: env, codec: codec{grid: l.Grid}}
		var finished []float64
		flush := func() (err error) {
			c := column{key: f.key, first: f.first}
			if !l.Members {
				c.key = groupOf(f.key)
			}
			if l.Reducer == aggregate.Unique && !f.cell.isDecoded() {
				c.values, err = f.codec.readColumn(f.cell.record)
			} else if err = f.cell.decode(&f.codec); err == nil {
				finished = f.cell.partial.Finish(l.Reducer, finished)
				c.values = finished
			}
			if err != nil {
				return err
			}
			return emit(c)
		}
		return f.run(in, flush, func(stream.Record) error { return errMalformed })
	}
}
