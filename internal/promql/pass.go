package promql

import (
	"bytes"
	"encoding/json"
	"errors"
	"slices"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/calendar"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A groupRange picks the stored series that one pass needs. It travels as JSON in Request.Groups,
// so that storage passes over the others without reading their samples.
type groupRange struct {
	Relabels []*relabel `json:",omitempty"`
	Grouping grouping
	// The positions between which the pass lies. Nil is no limit.
	Least, Greatest []byte

	isLong bool
	// hasJoins says that a series' group depends on tables, so that any may be in the range.
	hasJoins bool
	group    series.Key
}

// GroupFilter returns the test that Request.Groups stands for. One goroutine may use it at a time.
func GroupFilter(encoded []byte) (func(series.Key) bool, error) {
	r := new(groupRange)
	if err := decodeStrictly(encoded, r); err != nil {
		return nil, err
	}
	relabels := newRelabeler(unlimited(func() error { return nil }), r.Relabels) // encode allows only cheap ones
	return func(key series.Key) bool {
		contains, err := r.contains(relabels, key)
		return contains || err != nil // the leaf meets the error again, and reports it
	}, nil
}

// contains reports whether a stored series is in the range. relabels applies r.Relabels.
func (r *groupRange) contains(relabels *relabeler, key series.Key) (bool, error) {
	if r.Least == nil && r.Greatest == nil || r.hasJoins {
		return true, nil
	}
	key, err := relabels.apply(key)
	if err != nil {
		return false, err
	}
	r.group = r.Grouping.apply(r.group[:0], key)
	return bytes.Compare(r.group, groupOf(r.Least)) >= 0 &&
		(r.Greatest == nil || bytes.Compare(r.group, groupOf(r.Greatest)) <= 0), nil
}

// encode returns nil if there is nothing to filter, or if the test is large or could keep a storage node busy for long.
func (r *groupRange) encode() []byte {
	if r.Least == nil && r.Greatest == nil || r.isLong || r.hasJoins || !areCheap(r.Relabels) {
		return nil
	}
	encoded, _ := json.Marshal(r) // it holds only text and bytes
	return encoded
}

func (s *stage) groupRange(least, greatest []byte) *groupRange {
	return &groupRange{
		Relabels: s.Relabels, Grouping: s.Layout.Grouping, Least: least, Greatest: greatest,
		isLong: s.hasLongText(), hasJoins: len(s.Joins) > 0,
	}
}

// hasLongText reports whether s has more text than a copy for each worker or replica should hold.
func (s *stage) hasLongText() bool {
	const shortBytes = 16 << 10
	n := jsonBytes(s.Name) + jsonBytes(s.Layout.Grouping.Labels...)
	for _, j := range s.Joins {
		n += jsonBytes(j.Matching.Labels...) + jsonBytes(j.Include...)
	}
	for _, r := range s.allRelabels() {
		n += jsonBytes(r.Target, r.Text, r.Pattern) + jsonBytes(r.Sources...)
	}
	return n > shortBytes
}

// passes returns the scan of req's series for regroup. opened, if set, answers req for the first pass.
func (sh *shard) passes(req stream.Request, opened records) scan {
	return func(t *table) columns {
		t.limit = sh.env.TableBytes * int64(max(len(req.Shards), 1)) // it stands for a table of each
		raw := sh.readPass(req, opened, t)
		opened = nil
		return func(add func(column) error) error {
			tail := sh.newTail(sh.env, add)
			defer tail.close()
			// A pass fills its table without waiting for the client, so workers hold their memory only briefly.
			if sh.canBatch() {
				raw = sh.pool(t, tail.take).process(raw)
			}
			return sh.values(sh.env, new(chunk.Decoder), raw)(tail.take)
		}
	}
}

// minWasted is how many unwanted pieces are worth a new stream.
const minWasted = 256

var errWasteful = errors.New("most of the stream lies outside the pass")

// readPass returns the pieces of the series in t's range. That range narrows as the table fills.
// Once most of what storage sends is wasted, the stream is opened again with the new range.
func (sh *shard) readPass(req stream.Request, opened records, t *table) records {
	return func(emit func(stream.Record) error) error {
		relabels := newRelabeler(sh.env, sh.Relabels)
		defer relabels.close()
		var last series.Key
		for {
			groups := sh.groupRange(t.bounds())
			req.Groups = groups.encode()
			if opened == nil {
				opened = sh.env.read(sh.open, req)
			}
			isWanted, wasted := false, 0 // wasted falls again with each piece that is used
			err := opened(func(piece stream.Record) (err error) {
				if !bytes.Equal(piece.Key(), last) {
					groups.Least, groups.Greatest = t.bounds()
					if wasted >= minWasted {
						wasted = 0
						if !bytes.Equal(groups.encode(), req.Groups) {
							return errWasteful
						}
					}
					last = append(last[:0], piece.Key()...)
					isWanted, err = groups.contains(relabels, last)
					if err != nil && !fault.Is(err, fault.BadRequest) {
						return err
					}
					isWanted = isWanted || err != nil // a bad label is an error only if its series has a point
				}
				if !isWanted {
					wasted++
					return sh.env.Working()
				}
				wasted = max(wasted-1, 0)
				return emit(piece)
			})
			if !errors.Is(err, errWasteful) {
				return err
			}
			req.After, opened = series.Cursor{Key: bytes.Clone(last), Time: series.EndOfSeries}, nil
		}
	}
}

// pool returns the workers of a pass. They give the table their columns through emit, or else subtotals.
func (sh *shard) pool(t *table, emit func(column) error) *pool {
	w := sh.Operations[0].Window
	start, end := w.widen(0, w.Range+calendar.Day) // no change of the clocks is that large
	p, job := &pool{env: sh.env, steps: sh.Layout.Grid.Steps, reach: end - start, anyOrder: true}, seriesJob{shard: sh, emit: emit}
	if p.keeps = sh.subtotalMemory(); p.keeps > 0 {
		job.handIn = t.addPartial
	}
	p.keeps += sh.extraBytes()
	p.newJob = func(buffers *jobBuffers) batchJob {
		own := job
		own.jobBuffers = buffers
		return &own
	}
	return p
}

// canBatch reports whether a series' values fit a batch, and the operations fit WorkerBytes.
func (s *stage) canBatch() bool {
	const mostSteps, mostExtraBytes = 2 * batchValues, 256 << 10
	hasSubquery := slices.ContainsFunc(s.Operations[1:], func(op operation) bool { return op.Window != nil }) // whose range has no bound
	return s.Layout.Grid.Steps <= mostSteps && !hasSubquery && s.extraBytes() <= mostExtraBytes && !s.hasLongText()
}
