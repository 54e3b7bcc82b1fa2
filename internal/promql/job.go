package promql

import (
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql/aggregate"
)

// A seriesJob computes the values of stored series, on a leaf.
type seriesJob struct {
	shard *shard // is only read
	emit  func(column) error
	// handIn, if set, lets the job keep subtotals, and takes those.
	handIn func(position []byte, sums *aggregate.Partial) error

	stage     *stage // its own copy, since operations keep scratch space
	subtotals *subtotals
	*jobBuffers
}

// jobBuffers outlast their job, and its query.
type jobBuffers struct {
	decoder chunk.Decoder
	// A seriesJob's result: each column's key and values lie in the two buffers.
	columns []column
	keys    []byte
	values  []float64
}

func (j *seriesJob) compute(env *Env, raw records) (err error) {
	if j.stage == nil {
		if j.stage, err = j.shard.copyStage(); err != nil {
			return err
		}
		if j.handIn != nil {
			j.subtotals = newSubtotals(env, j.stage, j.handIn)
		}
	}
	j.columns, j.keys, j.values = j.columns[:0], j.keys[:0], j.values[:0]
	return j.stage.values(env, &j.decoder, raw)(func(c column) error {
		if j.subtotals != nil && !j.subtotals.isFull() {
			return j.subtotals.tail.take(c)
		}
		keys, values := len(j.keys), len(j.values)
		j.keys, j.values = append(j.keys, c.key...), append(j.values, c.values...)
		j.columns = append(j.columns, column{j.keys[keys:], c.first, j.values[values:]})
		return nil
	})
}

func (j *seriesJob) deliver() error {
	for _, c := range j.columns {
		if err := j.emit(c); err != nil {
			return err
		}
	}
	if j.subtotals != nil && j.subtotals.isFull() {
		return j.subtotals.flush()
	}
	return nil
}

func (j *seriesJob) end() error {
	if j.subtotals == nil {
		return nil
	}
	return j.subtotals.flush()
}

// keptPieces is the result of a job that makes records.
type keptPieces struct {
	send   func(stream.Record) error
	pieces []byte
}

func (k *keptPieces) keep(piece stream.Record) error {
	k.pieces = append(k.pieces, piece...)
	return nil
}

func (k *keptPieces) deliver() error { return recordsIn(k.pieces)(k.send) }

func (*keptPieces) end() error { return nil }

// A groupJob turns the cells of whole groups into Piece records, on the root.
type groupJob struct {
	keptPieces
	layout *layout
	span   span
}

func (j *groupJob) compute(env *Env, cells records) error {
	j.pieces = j.pieces[:0]
	return j.finished(env, cells)(j.keep)
}

func (j *groupJob) finished(env *Env, cells records) records {
	return inOrder(&layout{Grid: j.layout.Grid, Grouping: allLabels}, j.span, finish(env, j.layout, cells))
}

// finishGroups is finish, with Piece records as its result. It uses several cores: if each series of a
// group lies under another mid, no tier below can combine them, and the root gets a cell for every series.
func finishGroups(env *Env, l *layout, s span, cells records) records {
	return func(send func(stream.Record) error) error {
		newJob := func(*jobBuffers) batchJob { return &groupJob{layout: l, span: s, keptPieces: keptPieces{send: send}} }
		rest := (&pool{env: env, steps: l.Grid.Steps, newJob: newJob}).process(cells)
		return (&groupJob{layout: l, span: s}).finished(env, rest)(send)
	}
}
