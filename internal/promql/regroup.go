package promql

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql/aggregate"
)

// A scan opens a stream of columns from its beginning. It may leave out what lies outside the table's bounds.
type scan func(*table) columns

// regroup sorts columns that come in any order, and combines those that share a position.
//
// It works in passes over ranges of positions. A pass scans the whole input, and keeps
// in a table what lies in its range. The range starts without an upper border, so few
// groups need one pass. When the table is full, it drops its highest quarter and lowers the
// border to match. The next pass begins at that border. So nothing goes to a disk, and
// the cursor is still all the state that a stream has.
func regroup(env *Env, l *layout, s span, input scan) records {
	return func(send func(stream.Record) error) error {
		t := &table{env: env, layout: l, codec: codec{grid: l.Grid, span: s}, memory: env.hold("one group"), limit: env.TableBytes}
		defer t.memory.release()
		t.least, t.greatest = l.positions(s)
		for {
			if err := t.fill(input); err != nil {
				return err
			}
			if t.border != nil {
				if t.isHopeless() {
					return t.refuse()
				}
				env.repeats++
			}
			if err := t.send(send); err != nil || t.border == nil {
				return err
			}
			t.least = t.border
		}
	}
}

// regroupOnce is regroup for groups that fit one table. As soon as they do not, it gives otherwise in their place.
func regroupOnce(env *Env, l *layout, s span, input columns, otherwise records) records {
	return func(send func(stream.Record) error) error {
		isFull := false
		err := regroup(env, l, s, func(t *table) columns {
			return func(add func(column) error) error {
				return input(func(c column) error {
					err := add(c)
					if isFull = err == nil && t.border != nil; isFull {
						return errStopped
					}
					return err
				})
			}
		})(send)
		if isFull {
			return otherwise(send)
		}
		return err
	}
}

// A table holds the cells of one pass, by position.
type table struct {
	env    *Env
	layout *layout
	codec  codec
	memory *holding
	limit  int64

	// The stream ends with greatest, and the pass runs from least to just before border. Nil is no limit.
	least, greatest, border []byte

	cells   map[string]*cell
	bytes   int64
	crowded error  // why the server had no memory, if that is what filled the table
	beyond  census // of the positions that are left for later passes
	pruner  *pruner
	scratch []byte
}

const (
	// entryBytes covers a cell's place in the map and in the sorted list, and its fields.
	entryBytes = 128
	// borderSample is the number of positions among which a new border is chosen.
	borderSample = 256
)

func entrySize(position int, c *cell) int64 {
	return int64(entryBytes + position + cap(c.record) + c.partial.Bytes())
}

func (t *table) fill(input scan) error {
	t.cells, t.bytes, t.border, t.beyond = make(map[string]*cell), 0, nil, census{}
	if t.layout.Rank != nil {
		t.pruner = newPruner(t.env, t.layout.Rank)
		defer t.pruner.close()
	}
	return input(t)(t.add)
}

// bounds returns the positions between which the pass lies.
func (t *table) bounds() (least, greatest []byte) {
	if t.border != nil {
		return t.least, t.border
	}
	return t.least, t.greatest
}

func (t *table) holds(position []byte) bool {
	return bytes.Compare(position, t.least) >= 0 &&
		(t.border == nil || bytes.Compare(position, t.border) < 0) &&
		(t.greatest == nil || bytes.Compare(position, t.greatest) <= 0)
}

func (t *table) isForLater(position []byte) bool {
	return t.border != nil && bytes.Compare(position, t.border) >= 0 && (t.greatest == nil || bytes.Compare(position, t.greatest) <= 0)
}

// isHopeless reports whether no pass is left, or other queries leave the table so little that it would use up half of them.
func (t *table) isHopeless() bool {
	left := t.env.passesLeft()
	return left <= 0 || t.crowded != nil && t.beyond.count() > left/2*len(t.cells)
}

func (t *table) add(c column) error {
	t.scratch = t.layout.position(t.scratch[:0], c)
	position := t.scratch
	if isBlank(c.values) || !t.admits(position) {
		return nil
	}
	if t.pruner != nil {
		if t.pruner.prune(position[:len(position)-len(c.key)], c); isBlank(c.values) {
			return nil
		}
	}
	return t.update(position, len(c.values), func(entry *cell) error {
		if t.layout.Reducer != aggregate.Unique {
			return entry.partial.Add(t.layout.Reducer, c.values)
		}
		// Most series keep their labels to themselves, and a record is the smallest form.
		add := func(record stream.Record) error { return entry.add(&t.codec, record) }
		return t.codec.writeColumn(t.layout.recordKey(position), c.first, c.values, add)
	})
}

// addPartial takes what a worker has added up for a position.
func (t *table) addPartial(position []byte, sums *aggregate.Partial) error {
	if err := t.env.worked(runWork + sums.Steps()); err != nil || !t.admits(position) {
		return err
	}
	return t.update(position, sums.Steps(), func(entry *cell) error { return entry.partial.Absorb(sums) })
}

// admits reports whether a position that has a point is in the pass.
func (t *table) admits(position []byte) bool {
	if t.crowded != nil && t.isForLater(position) {
		t.beyond.add(position)
	}
	return t.holds(position)
}

// update changes the cell at a position, which it adds if there is none, and makes room for it.
func (t *table) update(position []byte, steps int, change func(*cell) error) error {
	entry := t.cells[string(position)]
	if entry == nil {
		entry = new(cell)
		entry.reset(steps)
		t.cells[string(position)] = entry
	} else {
		t.bytes -= entrySize(len(position), entry)
	}
	if err := change(entry); err != nil {
		return err
	}
	t.bytes += entrySize(len(position), entry)
	return t.fit()
}

// fit lowers the border until the table has its memory. A table of one cell may pass its limit.
func (t *table) fit() error {
	for len(t.cells) > 1 {
		shouldRetry := false
		if t.bytes <= t.limit {
			err := t.memory.tryResize(t.bytes)
			if err == nil {
				return nil
			}
			if refusal := fault.From(err); refusal.NeededBytes <= refusal.LimitBytes {
				if shouldRetry = t.env.AwaitTable != nil && t.env.AwaitTable(); !shouldRetry {
					t.crowded = err
				}
			}
		}
		if !shouldRetry {
			t.lowerBorder()
		}
		if err := t.env.Working(); err != nil {
			return err
		}
	}
	return t.memory.resize(t.bytes)
}

// lowerBorder drops about a quarter of the cells: at least one, and never all.
func (t *table) lowerBorder() {
	sample := make([]string, 0, borderSample)
	for position := range t.cells { // in random order
		sample = append(sample, position)
		if len(sample) == borderSample {
			break
		}
	}
	slices.Sort(sample)
	border := sample[len(sample)*3/4]
	for position, entry := range t.cells {
		if position >= border {
			t.bytes -= entrySize(len(position), entry)
			delete(t.cells, position)
		}
	}
	t.border = []byte(border)
}

func (t *table) send(send func(stream.Record) error) error {
	positions := slices.AppendSeq(make([]string, 0, len(t.cells)), maps.Keys(t.cells))
	if err := sortWorking(t.env, positions, 1, strings.Compare); err != nil {
		return err
	}
	for _, position := range positions {
		if err := t.env.worked(runWork + len(position)); err != nil {
			return err
		}
		t.scratch = append(t.scratch[:0], position...)
		_, first, _ := splitPosition(t.scratch)
		if err := t.cells[position].write(&t.codec, t.layout.recordKey(t.scratch), first, send); err != nil {
			return err
		}
	}
	return nil
}

func (t *table) refuse() error {
	if t.crowded != nil {
		return t.crowded
	}
	return tooLarge(t.limit+1, t.limit, "the query's groups would take more than %d passes through a table of %d bytes",
		t.env.MaxPasses, t.limit)
}

// inOrder is regroup for columns that come in the order of their positions already.
func inOrder(l *layout, s span, in columns) records {
	return func(send func(stream.Record) error) error {
		codec := &codec{grid: l.Grid, span: s}
		var position []byte
		return in(func(c column) error {
			position = l.position(position[:0], c)
			return codec.writeColumn(l.recordKey(position), c.first, c.values, send)
		})
	}
}
