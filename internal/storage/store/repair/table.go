package repair

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/table"
	"kestrelgrid.example/sluice/internal/storage/store/version"
)

var errIncomplete = errors.New("what the other replicas have supplied is not what the damaged file has lost")

// mendTable needs a peer only for lost keys, since all else in a table follows from those.
//
// A peer of the same generation has the same series. Any other has some too many or too few. Then the
// table's own tree of IDs tells which belong to it, and its count whether those are all.
func (m *mender) mendTable(f *version.TableFile) error {
	return m.ifRoom(f.Handle, f.Size, func() error {
		err := m.fillTable(f)
		if m.giveUpKeys && isFinalLoss(err) {
			return m.salvageTable(f)
		}
		return err
	})
}

// isFinalLoss reports whether every peer has said that it lacks something.
func isFinalLoss(err error) bool {
	loss, lacking := errors.AsType[*LossError](err)
	mayHave := func(answer error) bool {
		return !errors.Is(answer, disk.ErrCorrupt) && !errors.Is(answer, ErrOutOfStep)
	}
	return lacking && !slices.ContainsFunc(loss.Answers, mayHave)
}

func (m *mender) wantOf(f *version.TableFile) Want {
	state := &m.contents.State
	return Want{FirstNumber: f.FirstNumber, LastNumber: f.LastNumber, Durable: state.Index, Generation: state.Generation}
}

func (m *mender) fillTable(f *version.TableFile) error {
	want := m.wantOf(f)
	err := m.rewriteTable(f, want)
	loss, lacking := errors.AsType[*LossError](err)
	if !lacking || !loss.OutOfStep() {
		return err
	}
	want.Durable, want.AnyEdit = 0, true
	for range m.peers {
		m.peers = rotate(m.peers)
		if m.rewriteTable(f, want) == nil {
			return nil
		}
	}
	return fmt.Errorf("%w: %w", ErrOutOfStep, loss)
}

func (m *mender) rewriteTable(f *version.TableFile, want Want) error {
	dropped := m.contents.Dropped
	missing := f.Len() - dropped.Len() + dropped.Without(dropped, f.NumberRange()).Len()
	return m.repairer.jobs.ReplaceTables(m.contents, []*version.TableFile{f}, m.throttle, func(add func(table.Row) error) error {
		keep := func(row table.Row) error {
			if dropped.Has(row.Number) {
				return nil
			}
			missing--
			return cmp.Or(add(row), m.stopped())
		}
		err := f.Open().Salvage(keep, func(gap table.Gap) error { return m.fillRows(f, gap, want, keep) })
		if err == nil && missing != 0 {
			return errIncomplete
		}
		return err
	}, nil)
}

// fillRows visits the series of a gap. What no peer supplies may still be in the table's own postings.
func (m *mender) fillRows(f *version.TableFile, gap table.Gap, want Want, visit func(table.Row) error) error {
	want.After, want.Through = series.After(bytes.Clone(gap.After), nil), gap.Before
	err := m.fetchRows(f, want, visit)
	loss, lacking := errors.AsType[*LossError](err)
	if !lacking {
		return err
	}
	gap.After = loss.After.Key
	if err := f.Open().Rebuild(gap, m.repairer.versions.Hasher, m.pageBytes, visit); !errors.Is(err, disk.ErrCorrupt) {
		return err
	}
	return loss
}

// fetchRows visits the series of f that lie between want's bounds.
func (m *mender) fetchRows(f *version.TableFile, want Want, visit func(table.Row) error) error {
	in, own := m.supply(want), f.Open().Finder()
	for ; ; in.pop() {
		record, err := in.peek()
		if record == nil || bytes.Equal(record.Key(), want.Through) {
			return err
		}
		row, err := rowOf(f, record)
		if err != nil {
			return err
		}
		number := row.Number
		if want.AnyEdit {
			number, err = own.Number(m.repairer.versions.Hasher.ID(row.Key))
		}
		if err == nil && number == row.Number {
			err = visit(row)
		}
		if err != nil {
			return err
		}
	}
}

// appendRow appends a series as a peer supplies it.
func appendRow(records stream.Record, row table.Row) stream.Record {
	return stream.AppendDigest(records, row.Key, chunk.Summary{MinTime: series.EndOfSeries, MaxTime: series.EndOfSeries, Sum: row.Number})
}

// rowOf undoes appendRow for a series of f.
func rowOf(f *version.TableFile, record stream.Record) (table.Row, error) {
	row := table.Row{Key: record.Key(), Number: record.Summary().Sum}
	if record.Kind() != stream.Digest || !f.NumberRange().Has(row.Number) {
		return table.Row{}, errors.New("a peer supplied a series that the table did not hold")
	}
	return row, nil
}
