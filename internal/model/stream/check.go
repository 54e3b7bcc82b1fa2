package stream

import (
	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/invariants"
	"kestrelgrid.example/sluice/internal/model/series"
)

// Checked returns source itself, except in tests. There it fails if a record is out of order or not
// beyond after. With expire it also overwrites each record at the next call, to expose a caller that keeps one.
func Checked(source Source, after series.Cursor, expire bool) Source {
	if !invariants.Enabled {
		return source
	}
	return &checked{source: source, cursor: after.Clone(), expire: expire}
}

type checked struct {
	source Source
	cursor series.Cursor
	expire bool
	lent   Record
	err    error // that Fill has found
}

func (c *checked) Next() (Record, error) {
	invariants.Poison(c.lent)
	if c.err != nil {
		return nil, c.err
	}
	record, err := c.source.Next()
	if err != nil || record.Kind() == Edit {
		return record, err
	}
	if err := c.follow(record); err != nil {
		return nil, err
	}
	if !c.expire {
		return record, nil
	}
	c.lent = append(c.lent[:0], record...)
	return c.lent, nil
}

// Fill implements Filler.
func (c *checked) Fill(dst []byte) Batch {
	batch := Fill(c.source, dst)
	for record, err := range All(batch.Bytes[len(dst):]) {
		if c.err = err; err == nil {
			c.err = c.follow(record)
		}
		if c.err != nil {
			return Batch{Bytes: dst}
		}
	}
	return batch
}

func (c *checked) follow(record Record) error {
	if kind := record.Kind(); kind != Progress && kind != Gap {
		if first := record.First(); c.cursor.Covers(first) {
			return fault.New(fault.Internal, "out of order: %.60q at %d follows %.60q at %d",
				[]byte(first.Key), first.Time, []byte(c.cursor.Key), c.cursor.Time)
		}
	}
	if record.Kind() != Gap && !c.cursor.Covers(record.Position()) {
		c.cursor.Set(record.Position())
	}
	return nil
}

func (c *checked) Close() {
	invariants.Poison(c.lent)
	c.source.Close()
}
