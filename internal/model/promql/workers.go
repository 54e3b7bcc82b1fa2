package promql

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/stream"
)

const (
	// A batch is full at either size. It then takes a worker a few tenths of a millisecond.
	batchBytes, batchValues = 128 << 10, 32 << 10
	// maxBatchedSamples limits a series in a batch, and so a worker's window.
	maxBatchedSamples = 32 << 10
	// WorkerBytes bounds what one worker holds: a full batch and one more series, their values, and a window.
	WorkerBytes = 2*(batchBytes+maxBatchedSamples*20) + 16*(batchValues+blockSteps) + maxBatchedSamples*sampleBytes + ShardBytes
)

// A pool computes the values of a shard's series on several cores. It cuts the raw
// records into batches of whole series, and emits their columns in the same order.
//
// It hands back what it does not take: the last batch, which is all of a small query,
// and everything from a very long series on.
type pool struct {
	env    *Env
	stage  []byte // each worker decodes its own, since operations keep scratch space
	steps  int
	emit   func(column) error
	memory *holding

	filling *batch
	lastKey []byte
	samples int      // of the last series
	running []*batch // oldest first
	stopped atomic.Bool
}

type batch struct {
	records []byte
	series  int

	stage   *stage
	decoder chunk.Decoder
	done    chan error
	// The result: each column's key and values lie in the two buffers.
	columns []column
	keys    []byte
	values  []float64
}

// canBatch reports whether each series gives one column, which bounds a batch's result.
func (s *stage) canBatch() bool {
	hasSubquery := slices.ContainsFunc(s.Operations[1:], func(op operation) bool { return op.Window != nil })
	return s.Layout.Grid.Steps <= blockSteps && !hasSubquery
}

// rest feeds raw to the workers, and returns the records that they leave.
func (p *pool) rest(raw records) records {
	return func(handBack func(stream.Record) error) error {
		p.filling, p.memory = new(batch), p.env.hold("the workers")
		defer p.close()
		err := raw(func(piece stream.Record) error {
			if p.filling != nil {
				if taken, err := p.add(piece); taken || err != nil {
					return err
				}
				if err := p.finish(handBack); err != nil {
					return err
				}
			}
			return handBack(piece)
		})
		if err != nil || p.filling == nil {
			return err
		}
		return p.finish(handBack)
	}
}

func (p *pool) add(piece stream.Record) (taken bool, err error) {
	if !bytes.Equal(piece.Key(), p.lastKey) {
		if b := p.filling; len(b.records) >= batchBytes || b.series*p.steps >= batchValues {
			if started, err := p.start(); !started {
				return false, err
			}
		}
		p.lastKey, p.samples = append(p.lastKey[:0], piece.Key()...), 0
		p.filling.series++
	}
	// A piece of few samples counts for its bytes.
	p.samples += max(piece.Summary().Count, len(piece)/20)
	if p.samples > maxBatchedSamples {
		return false, nil
	}
	if p.memory.bytes == 0 && len(p.filling.records) > batchBytes/8 && p.memory.grow(WorkerBytes) != nil {
		return false, nil
	}
	p.filling.records = append(p.filling.records, piece...)
	return true, nil
}

// start gives the full batch to a worker, and finds another to fill.
func (p *pool) start() (started bool, err error) {
	next := new(batch)
	if len(p.running) >= p.env.Workers || p.memory.resize(int64(len(p.running)+2)*WorkerBytes) != nil {
		if len(p.running) == 0 {
			return false, nil
		}
		if next, err = p.collect(); err != nil {
			return false, err
		}
	}
	b := p.filling
	if b.stage == nil {
		if b.stage, err = decodeStage(p.stage); err != nil {
			return false, err
		}
		b.done = make(chan error, 1)
	}
	go func() { b.done <- fault.Contain(func() error { return b.evaluate(&p.stopped) }) }()
	p.running, p.filling = append(p.running, b), next
	return true, nil
}

func (b *batch) evaluate(stopped *atomic.Bool) error {
	env := unlimited(func() error {
		if stopped.Load() {
			return errStopped
		}
		return nil
	})
	return b.stage.values(env, &b.decoder, listed(b.records))(func(c column) error {
		keys, values := len(b.keys), len(b.values)
		b.keys, b.values = append(b.keys, c.key...), append(b.values, c.values...)
		b.columns = append(b.columns, column{b.keys[keys:], c.first, b.values[values:]})
		return nil
	})
}

// collect waits for the oldest batch, emits its columns, and returns it empty.
func (p *pool) collect() (*batch, error) {
	const reportEvery = 10 * time.Millisecond
	b := p.running[0]
	for {
		select {
		case err := <-b.done:
			p.running = slices.Delete(p.running, 0, 1)
			for i := 0; err == nil && i < len(b.columns); i++ {
				err = p.emit(b.columns[i])
			}
			b.records, b.series, b.columns, b.keys, b.values = b.records[:0], 0, b.columns[:0], b.keys[:0], b.values[:0]
			return b, err
		case <-time.After(reportEvery):
			if err := p.env.Working(); err != nil {
				return nil, err
			}
		}
	}
}

// finish collects the running batches, and hands back the one that was being filled.
func (p *pool) finish(handBack func(stream.Record) error) error {
	for len(p.running) > 0 {
		if _, err := p.collect(); err != nil {
			return err
		}
	}
	left := p.filling.records
	p.filling = nil
	defer p.memory.release()
	return listed(left)(handBack)
}

func (p *pool) close() {
	p.stopped.Store(true)
	for _, b := range p.running {
		<-b.done //nolint:errcheck // its result is no longer wanted
	}
	p.memory.release()
}

// listed returns the records in a buffer.
func listed(buffer []byte) records {
	return func(emit func(stream.Record) error) error {
		for record, err := range stream.All(buffer) {
			if err == nil {
				err = emit(record)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}
