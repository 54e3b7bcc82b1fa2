package store

import (
	"errors"
	"io"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// Among plain series lie some of each kind that Fill must leave to Next. All have samples in three segments and the memtable.
func TestFillTakesJustThePlainSeries(t *testing.T) {
	t.Parallel()
	const count, apart = 1000, 100
	const overlapping, replaced, dense, ended, late = 1 * apart, 2 * apart, 4 * apart, 5 * apart, 6 * apart
	s, m := newStore(t, Options{}), model{}
	add := func(i int, samples chunk.Samples) {
		save(t, s, numbered(i), samples)
		m.add(numbered(i), samples)
	}
	for part, start := range []int64{epoch + 20*hour, epoch + day, epoch + day + 8*hour, epoch + day + 16*hour} {
		if part > 0 {
			flush(t, s)
		}
		if part == 3 {
			must(apply(s, must(prepare(s, itemsOf(numbered(replaced), evenly(epoch+day, hour, 1, -1)), true))))
			m.add(numbered(replaced), evenly(epoch+day, hour, 1, -1))
			add(overlapping, evenly(epoch+day+1, hour, 3, 7))
			add(late, evenly(epoch+day+6*hour, minute, 3, 7)) // in a gap, so the series stays plain
		}
		for i := range count {
			switch {
			case i == dense:
				add(i, evenly(start, 10_000, 1000, 1))
			case i != ended || part == 0:
				add(i, evenly(start, 10*minute, 20+part, float64(i)))
			}
		}
	}
	s.jobs.Hold(true) // or a purge may remove the tombstone before the scans begin
	match := `{id="meter-0000300"}`
	must(apply(s, deletion(s, match, epoch+day+hour, epoch+day+2*hour)))
	m.remove(filterFor(match), epoch+day+hour, epoch+day+2*hour)

	for _, content := range []stream.Content{stream.Samples, stream.Digests} {
		req := stream.Request{Start: epoch + 22*hour, End: epoch + day + 18*hour, Content: content}
		source := must(s.Scan(stream.Scan{Request: req}, everything))
		var got []stream.Record
		filled := 0
		for record, err := source.Next(); !errors.Is(err, io.EOF); record, err = source.Next() {
			got = append(got, slices.Clone(must(record, err)))
			for record, err := range stream.All(stream.Fill(source, make([]byte, 0, 32<<10)).Bytes) {
				got, filled = append(got, must(record, err)), filled+1
			}
		}
		source.Close()
		check(t, compare(got, m.records(req, everything)))
		if filled < len(got)*3/4 {
			t.Errorf("Fill has made only %d of %d records", filled, len(got))
		}
	}
}
