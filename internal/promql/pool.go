package promql

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/stream"
)

const (
	// A batch is full at either size. It then takes a worker a few tenths of a millisecond.
	batchBytes, batchValues = 128 << 10, 32 << 10
	// maxBatchedSamples limits a series in a batch, and so a worker's window.
	maxBatchedSamples = 32 << 10
	// WorkerBytes bounds what one worker holds: a full batch and one more series, their values, and a window.
	WorkerBytes = 2*(batchBytes+maxBatchedSamples*20) + 16*(batchValues+blockSteps) + maxBatchedSamples*sampleBytes +
		ShardBytes
)

// A pool spreads the work on a stream of records over several cores. It cuts the stream
// into batches between two keys, and delivers their results in the same order.
//
// It hands back what it does not take: the last batch, which is all of a small query,
// and everything from a very long series on.
type pool struct {
	env    *Env
	steps  int // the most values that one key gives
	newJob func() job
	memory *holding

	filling *batch
	lastKey []byte
	samples int      // of the last key
	running []*batch // oldest first
	stopped atomic.Bool
}

// A job is the work on one batch after another. It shares no memory with other jobs.
type job interface {
	// compute runs on a worker's goroutine, and keeps its result.
	compute(*Env, records) error
	// deliver runs on the stream's goroutine, and passes the result on.
	deliver() error
}

type batch struct {
	job
	records []byte
	keys    int
	done    chan error
}

func (p *pool) newBatch() *batch { return &batch{job: p.newJob(), done: make(chan error, 1)} }

// process feeds raw to the workers, and returns the records that the caller must handle itself.
func (p *pool) process(raw records) records {
	if p.env.Workers == 0 {
		return raw
	}
	return func(handBack func(stream.Record) error) error {
		p.filling, p.memory = p.newBatch(), p.env.hold("the workers")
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
		if b := p.filling; len(b.records) >= batchBytes || b.keys*p.steps >= batchValues {
			if started, err := p.start(); !started {
				return false, err
			}
		}
		p.lastKey, p.samples = append(p.lastKey[:0], piece.Key()...), 0
		p.filling.keys++
	}
	// A piece of few samples counts for its bytes.
	p.samples += max(piece.Summary().Count, len(piece)/20)
	if p.samples > maxBatchedSamples {
		return false, nil
	}
	if p.memory.bytes == 0 && len(p.filling.records) > batchBytes/8 && p.memory.tryResize(WorkerBytes) != nil {
		return false, nil
	}
	p.filling.records = append(p.filling.records, piece...)
	return true, nil
}

// start gives the full batch to a worker, and finds another to fill.
func (p *pool) start() (started bool, err error) {
	var next *batch
	switch busy := len(p.running); {
	case busy < p.env.Workers && p.memory.tryResize(int64(busy+2)*WorkerBytes) == nil:
		next = p.newBatch()
	case busy == 0:
		return false, nil
	default:
		if next, err = p.collect(); err != nil {
			return false, err
		}
	}
	b := p.filling
	go func() {
		env := unlimited(p.checkStopped)
		env.Sparse = p.env.Sparse
		b.done <- fault.Contain(func() error { return b.compute(env, recordsIn(b.records)) })
	}()
	p.running, p.filling = append(p.running, b), next
	return true, nil
}

func (p *pool) checkStopped() error {
	if p.stopped.Load() {
		return errStopped
	}
	return nil
}

// collect waits for the oldest batch, delivers its result, and returns it empty.
func (p *pool) collect() (*batch, error) {
	const reportEvery = 10 * time.Millisecond
	b := p.running[0]
	for {
		select {
		case err := <-b.done:
			p.running = slices.Delete(p.running, 0, 1)
			b.records, b.keys = b.records[:0], 0
			if err == nil {
				err = b.deliver()
			}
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
	return recordsIn(left)(handBack)
}

func (p *pool) close() {
	p.stopped.Store(true)
	for _, b := range p.running {
		<-b.done //nolint:errcheck // its result is no longer wanted
	}
	p.memory.release()
}

// recordsIn returns the records in a buffer.
func recordsIn(buffer []byte) records {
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
