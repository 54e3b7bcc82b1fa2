package repair

import (
	"bytes"
	"errors"
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/segment"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// A lostRun is consecutive fragments of a segment that the store cannot read, or whose replacements it cannot.
// Asking for each would take several calls, to hear that the peers have lost it too.
type lostRun struct {
	in      *supply // their salvage, or nil if there are none
	through series.Cursor
}

var errRunEnds = errors.New("the run of lost fragments ends")

// salvageAfter starts the salvage of the run that follows a position. It reads ahead to where that ends.
func (a *mendAttempt) salvageAfter(position series.Cursor) (run lostRun, _ error) {
	var (
		f     = a.file
		own   = f.Open().Cursor(0)
		all   = append(read.OpenCursors(a.replacers), own)
		first series.Key
		hull  = version.NoTimes
	)
	tables := read.TableCursors(a.contents.Tables, nil, f.NumberRange(), nil)
	err := read.RowsBetween(a.repairer.versions, tables, position.Key, a.through.Key)(func(row table.Row) error {
		if !f.NumberRange().Has(row.Number) {
			return nil
		}
		all.Focus(row)
		t := f.Times.Start
		if bytes.Equal(row.Key, position.Key) {
			t = position.Time + 1
		}
		for ; ; t = run.through.Time + 1 {
			fragment, err := own.At(t)
			if err != nil || fragment.Count == 0 {
				return err
			}
			times := piece.Range{Start: fragment.MinTime, End: fragment.MaxTime}
			if !slices.ContainsFunc(all, func(c *segment.Cursor) bool { return a.isUnreadable(c, times) }) {
				return errRunEnds
			}
			if first == nil {
				first = bytes.Clone(row.Key)
			}
			hull = hull.Hull(times)
			run.through.Set(series.Cursor{Key: row.Key, Time: times.End})
			if err := a.stopped(); err != nil {
				return err
			}
		}
	})
	if errors.Is(err, errRunEnds) || errors.Is(err, disk.ErrCorrupt) { // a lost page is a gap, with a supply of its own
		err = nil
	}
	if err != nil || first == nil {
		return lostRun{}, err
	}
	a.repairer.versions.Log.Warn("samples are given up for good, unless a replica can read them",
		"series", formatSeries(first, run.through.Key), "from", FormatTime(hull.Start), "to", FormatTime(hull.End))
	run.in = a.ask(position, run.through.Key, hull)
	run.in.giveUp()
	return run, nil
}

// isUnreadable reports whether c fails to read what its series has in times.
func (a *mendAttempt) isUnreadable(c *segment.Cursor, times piece.Range) bool {
	for t := times.Start; t <= times.End; {
		fragment, err := c.At(t)
		if err != nil || fragment.Count == 0 || fragment.MinTime > times.End {
			return err != nil
		}
		if a.codec.Buffer, err = c.AppendEncoded(a.codec.Buffer[:0], &a.codec); err != nil {
			return true
		}
		t = fragment.MaxTime + 1
	}
	return false
}
