package promql

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/priority"
	"kestrelgrid.example/sluice/internal/base/reuse"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

const (
	// A batch is full at either size. It then takes a worker a few tenths of a millisecond.
	batchBytes, batchValues = 256 << 10, 64 << 10
	// fullBatchBytes covers a full batch, its values and its operators.
	fullBatchBytes = 2*batchBytes + 16*batchValues + ShardBytes
	// WorkerBytes is a worker's share of memory: a full batch, and one more series. If a series needs more, there are fewer workers.
	WorkerBytes = fullBatchBytes + 3<<20
)

// A pool spreads the work on a stream of records over several cores. It cuts the stream
// into batches between two keys, and delivers their results in the same order, unless anyOrder is set.
//
// It hands back what it does not take: the last batch, which is all of a small query,
// and everything from a series on that it has no memory for.
type pool struct {
	env   *Env
	steps int   // the most values that one key gives
	reach int64 // as in footprint
	keeps int64 // what a job holds from batch to batch
	// anyOrder spares the other workers from waiting while the oldest batch has lost its core.
	anyOrder bool
	newJob   func(*jobBuffers) batchJob
	memory   *holding
	each     int64 // of the batches has so much of that

	filling *batch
	lastKey []byte
	last    footprint   // of that key
	running []*batch    // oldest first
	batches []*batch    // all of them
	ended   chan *batch // by the workers
	stopped atomic.Bool
}

// A batchJob is the work on one batch after another. It shares no memory with other jobs.
type batchJob interface {
	// compute runs on a worker's goroutine, and keeps its result.
	compute(*Env, records) error
	// deliver runs on the stream's goroutine, and passes the result on.
	deliver() error
	// end follows the last delivery, and passes on what the job has kept back.
	end() error
}

type batch struct {
	batchJob
	buffers jobBuffers
	records []byte
	keys    int
	slice   priority.Slice
	// err is the outcome, once hasEnded is set. The stream's goroutine sets that.
	err      error
	hasEnded bool
}

var idleBatches reuse.Pool[batch]

func (p *pool) newBatch() *batch {
	b := idleBatches.Take()
	b.batchJob, b.records, b.keys, b.hasEnded = p.newJob(&b.buffers), b.records[:0], 0, false
	b.slice = priority.Slice{}
	p.batches = append(p.batches, b)
	return b
}

// process feeds raw to the workers, and returns the records that the caller must handle itself.
func (p *pool) process(raw records) records {
	if p.env.Workers == 0 {
		return raw
	}
	return func(handBack func(stream.Record) error) error {
		p.filling, p.memory, p.each = p.newBatch(), p.env.hold("the workers"), WorkerBytes
		p.ended = make(chan *batch, p.env.Workers+1)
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
		p.lastKey, p.last = append(p.lastKey[:0], piece.Key()...), footprint{reach: p.reach, since: series.MinTime}
		p.filling.keys++
	}
	need, records := fullBatchBytes+p.keeps+p.last.add(piece)+16*int64(p.steps), p.filling.records
	if need > p.each || p.memory.bytes == 0 && len(records) > batchBytes/8 {
		if p.each = max(p.each, need+need/8); !p.reserve(len(p.running) + 1) {
			return false, nil
		}
	}
	if len(piece) > cap(records)-len(records) { // append would grow by quarters, and so copy a long series five times
		p.filling.records = append(make([]byte, 0, 2*len(records)+len(piece)), records...)
	}
	p.filling.records = append(p.filling.records, piece...)
	return true, nil
}

// reserve reports whether there is memory for so many batches. The pool's share must allow two, or nothing runs side by side.
func (p *pool) reserve(batches int) bool {
	return int64(max(batches, 2))*p.each <= int64(p.env.Workers+1)*WorkerBytes && p.memory.tryResize(int64(batches)*p.each) == nil
}

// A footprint adds up what a worker holds for one key.
type footprint struct {
	// reach is the longest time whose samples it decodes at once, or 0 if it decodes all.
	reach int64
	bytes int64
	// recent counts the samples since a time within reach, and earlier those of the stretch before.
	since, recent, earlier int64
}

// add takes the key's next piece, and returns the bytes that are held then.
func (f *footprint) add(piece stream.Record) int64 {
	s := piece.Summary()
	if f.reach > 0 && s.MinTime-f.since > f.reach {
		f.since, f.recent, f.earlier = s.MinTime, 0, f.recent
	}
	f.bytes, f.recent = f.bytes+int64(len(piece)), f.recent+int64(s.Count)
	return 2*f.bytes + (f.earlier+f.recent)*sampleBytes
}

// start gives the full batch to a worker, and finds another to fill.
func (p *pool) start() (started bool, err error) {
	var next *batch
	switch busy := len(p.running); {
	case busy < p.env.Workers && p.reserve(busy+2):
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
		b.slice.Check()
		env := unlimited(p.checkStopped)
		env.Sparse, env.SparseTail = p.env.Sparse, p.env.SparseTail
		b.err = fault.Contain(func() error { return b.compute(env, recordsIn(b.records)) })
		p.ended <- b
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

// collect waits for the next batch, delivers its result, and returns it empty.
func (p *pool) collect() (*batch, error) {
	const reportEvery = 10 * time.Millisecond
	for {
		if i := slices.IndexFunc(p.running, func(b *batch) bool { return b.hasEnded }); i == 0 || i > 0 && p.anyOrder {
			b := p.running[i]
			p.running = slices.Delete(p.running, i, i+1)
			if b.records, b.keys, b.hasEnded = b.records[:0], 0, false; b.err != nil {
				return nil, b.err
			}
			return b, b.deliver()
		}
		select {
		case b := <-p.ended:
			b.hasEnded = true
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
	for _, b := range p.batches {
		if err := b.end(); err != nil {
			return err
		}
	}
	left := p.filling.records
	p.filling = nil
	defer p.release()
	return recordsIn(left)(handBack)
}

func (p *pool) close() {
	p.stopped.Store(true)
	for _, b := range p.running {
		if !b.hasEnded {
			<-p.ended
		}
	}
	p.release()
}

// release follows the end of all workers.
func (p *pool) release() {
	for _, b := range p.batches {
		if p.each <= WorkerBytes { // or the next pool might not have reserved as much
			b.batchJob, b.err = nil, nil // or it would keep its subtotals, and its query's tables
			idleBatches.Put(b)
		}
	}
	p.batches = nil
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
