package repair

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/read"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

// Where no store can read all keys of a range, a salvage keeps each key that any store can read or rebuild.

// salvageTable rewrites f with the keys that can be had. The samples of the others can no longer be
// found, and go when their segments are next rewritten.
func (m *mender) salvageTable(f *version.TableFile) error {
	s := m.repairer
	if err := s.host.PauseApply(m.ctx); err != nil {
		return err
	}
	defer s.host.ResumeApply()
	rows := func(add func(table.Row) error) error {
		var last series.Key
		keep := func(row table.Row) error {
			if last = append(last[:0], row.Key...); m.contents.Dropped.Has(row.Number) {
				return nil
			}
			return cmp.Or(add(row), m.stopped())
		}
		return f.Open().Salvage(keep, func(gap table.Gap) error { return m.salvageRows(f, gap, &last, keep) })
	}
	err := s.jobs.ReplaceTables(m.contents, []*version.TableFile{f}, m.throttle, rows, func(c *version.Contents) { c.Breaks++; c.KeyBreaks++ })
	s.host.OnLostKeys(f.NumberRange().All())
	return err
}

// salvageRows visits the series of a gap that can be had. last is the key that has been visited last.
func (m *mender) salvageRows(f *version.TableFile, gap table.Gap, last *series.Key, visit func(table.Row) error) error {
	want := m.wantOf(f)
	err := m.fillRows(f, gap, want, visit)
	if !isFinalLoss(err) {
		return err
	}
	m.repairer.versions.Log.Warn("series are given up for good, unless a replica can read their keys", "error", err)
	want.After, want.Through, want.SkipLost = series.After(bytes.Clone(*last), nil), gap.Before, true
	return uniteRows(f, m.keySupplies(want), gap.Before, visit)
}

// keySupplies asks this store and each peer by itself. Together they hold one page.
func (m *mender) keySupplies(want Want) (supplies []*supply) {
	share := *m
	share.pageBytes = m.pageBytes/(len(m.peers)+1) + 1
	ask := func(peer Peer, want Want) {
		want.After = want.After.Clone()
		supplies = append(supplies, &supply{mender: &share, peers: []Peer{peer}, pinned: true, want: want})
	}
	// A peer that is behind has some of the same series. One that has missed a loss may have a series
	// that has since returned under another number, and refuses to be asked for any entry.
	if want.Durable = 0; m.hasLost != nil && m.hasLost() {
		want.Durable = 1
	}
	for _, peer := range m.peers {
		ask(peer, want)
	}
	want.AnyEdit = true
	ask(m.repairer, want)
	return supplies
}

// uniteRows visits the series of f before a key that any of the supplies has, in order and once each.
func uniteRows(f *version.TableFile, supplies []*supply, before series.Key, visit func(table.Row) error) error {
	for {
		var least stream.Record
		for _, in := range supplies {
			switch record, err := in.peek(); {
			case isFinalLoss(err):
				in.ended = true
			case err != nil:
				return err
			case record != nil && (least == nil || bytes.Compare(record.Key(), least.Key()) < 0):
				least = record
			}
		}
		if least == nil || bytes.Equal(least.Key(), before) {
			return nil
		}
		row, err := rowOf(f, least)
		if err == nil {
			err = visit(row)
		}
		if err != nil {
			return err
		}
		for _, in := range supplies {
			if in.record != nil && bytes.Equal(in.record.Key(), row.Key) {
				in.pop()
			}
		}
	}
}

var errPageEnds = errors.New("the page ends")

// remainingRows returns a page of the series in w's range of keys that have one of some numbers,
// and that the store can read or rebuild, whatever it has lost.
func (s *Repairer) remainingRows(
	ctx context.Context, v *version.View, w *Want, numbers version.NumberRange, size int,
) (rows []table.Row, _ error) {
	var taken int // from the current table
	take := func(row table.Row) (more bool) {
		rows = append(rows, table.Row{Key: bytes.Clone(row.Key), Number: row.Number})
		taken += rowBytes(row)
		return taken < size
	}
	if err := s.visitRowsOf(ctx, v, nil, w, numbers, func(row table.Row) (bool, error) { return take(row), nil }); err != nil {
		return nil, err
	}
	for _, f := range read.TablesOf(v.Tables, numbers) {
		taken = 0
		err := f.Open().Remains(w.After.Key, s.versions.Hasher, size, func(row table.Row) error {
			if len(w.Through) > 0 && bytes.Compare(row.Key, w.Through) > 0 || w.picks(v, numbers, row) && !take(row) {
				return errPageEnds
			}
			return cmp.Or(ctx.Err(), s.versions.Stopped())
		})
		if err != nil && !errors.Is(err, errPageEnds) {
			return nil, err
		}
		rows = firstRows(rows, size)
	}
	return rows, nil
}

// supplyRemainingRows answers a Want for a table with SkipLost.
func (s *Repairer) supplyRemainingRows(ctx context.Context, v *version.View, w *Want, size int) (records stream.Record, _ error) {
	rows, err := s.remainingRows(ctx, v, w, w.numbers(), size)
	for _, row := range rows {
		records = appendRow(records, row)
	}
	return records, err
}

// firstRows sorts rows, and keeps the first that fill a page. No source that has filled one has a series missing among them.
func firstRows(rows []table.Row, size int) []table.Row {
	slices.SortFunc(rows, func(a, b table.Row) int { return bytes.Compare(a.Key, b.Key) })
	for i, row := range rows {
		if size -= rowBytes(row); size <= 0 {
			return rows[:i+1]
		}
	}
	return rows
}

func rowBytes(row table.Row) int { return stream.HeaderBytes + len(row.Key) }
