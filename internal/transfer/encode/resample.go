package encode

import (
	"context"

	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/promql"
)

// A resamplingEncoder takes batches of stored samples, and writes the points that are computed from them.
//
// Nearly every batch has whole series. One series that is too long for that makes its batches run one after
// the other: each passes its Resampler on with its turn, and the last of them writes the series' points.
type resamplingEncoder struct {
	pipeline  *Pipeline
	emit      Emitter
	rows      integerRows
	resampler *promql.Resampler
	hasRows   bool
}

func (e *resamplingEncoder) encode(ctx context.Context, b *batch) (last []byte, err error) {
	p := e.pipeline
	if b.continuesSeries {
		if err := b.turn.Wait(ctx); err != nil {
			return nil, err
		}
		e.resampler, p.unfinished = p.unfinished, nil
	} else if e.resampler == nil {
		e.resampler = p.Encoding.bounded.Resampling.NewResampler()
	}
	for record, err := range stream.All(b.records) {
		if err == nil && ctx.Err() != nil { // a batch of flat series may have fifty times as many samples as points
			err = context.Cause(ctx)
		} else if err == nil {
			err = e.add(b, record)
		}
		if err != nil {
			return nil, err
		}
	}
	if !b.planned.EndsSeries {
		b.unfinished, e.resampler = e.resampler, nil
	} else if err := e.endSeries(b); err != nil {
		return nil, err
	}
	if !e.hasRows {
		return nil, nil
	}
	e.hasRows = false
	return e.rows.Flush(), nil
}

func (e *resamplingEncoder) add(b *batch, record stream.Record) error {
	if record.Kind() != stream.Piece { // only a partial result has gaps, and that has no Resampling
		return result.Misplaced(record)
	}
	if !e.resampler.Continues(record.Key()) {
		if err := e.endSeries(b); err != nil {
			return err
		}
	}
	return e.resampler.Add(record)
}

func (e *resamplingEncoder) endSeries(b *batch) error {
	points, ok, err := e.resampler.EndSeries()
	if !ok {
		return err
	}
	if points.Summary.Contested {
		return result.Contested(points.Key)
	}
	if err := b.span.Add(points.Key, points.Summary); err != nil {
		return err
	}
	b.columns = addLabels(b.columns, e.pipeline.Encoding.columns, points.Key)
	e.rows.Add(points.Key, points.Scaled, points.Values)
	if e.hasRows = !e.rows.Full(); e.hasRows {
		return nil
	}
	return e.emit(e.rows.Flush())
}
