package store

import (
	"math"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A portion is the part of a batch that is stored in one turn at the lock.
// Decoding and hashing are done beforehand, on the caller's own goroutine.
type portion struct {
	entries []entry
	tally   // of all entries; the writer takes from its digests what it does not store
}

type entry struct {
	key     series.Key
	hash    uint64
	run     batch.Run
	summary chunk.Summary
}

const (
	maxPortionEntries = 1024
	// maxPortions is how many writes decode at once. More would only queue for the lock.
	maxPortions = 4
)

func (p *portion) reset() {
	clear(p.entries)
	p.entries = p.entries[:0]
	p.tally.reset()
}

// fill takes about limit bytes from data, and returns the rest.
func (p *portion) fill(data []byte, mode writeMode, limit int64) ([]byte, error) {
	p.reset()
	// Digests count as well: one small chunk may touch every minute of a day.
	size := func() int64 { return p.delta.Bytes() - int64(len(data)) }
	for start := size(); len(data) > 0 && size()-start < limit && len(p.entries) < maxPortionEntries; {
		key, run, rest, err := mode.cut(data)
		if err != nil {
			return nil, err
		}
		if data = rest; key == nil {
			continue
		}
		p.entries = append(p.entries, entry{})
		e := &p.entries[len(p.entries)-1]
		e.key, e.hash, e.run = key, digest.Hash(key), run
		if err := p.count(run, e.hash, &e.summary); err != nil {
			return nil, err
		}
	}
	return data, nil
}

// A tally checks runs, and adds up their digests and their span of time.
type tally struct {
	delta            digest.Timeline
	minTime, maxTime int64
	decoder          batch.Decoder
}

func (t *tally) reset() {
	t.minTime, t.maxTime = math.MaxInt64, math.MinInt64
	t.delta.Reset()
}

// count adds a run of the series with the given hash, and sets summary as head.Insert needs it.
func (t *tally) count(run batch.Run, hash uint64, summary *chunk.Summary) error {
	if time, value, ok := run.Single(); ok {
		t.delta.AddSample(digest.WeightOf(hash), time, value)
		summary.Count, summary.MinTime, summary.MaxTime = 1, time, time
	} else {
		samples, err := t.decoder.Decode(run)
		if err != nil {
			return err
		}
		t.delta.Add(digest.WeightOf(hash), samples)
		*summary = samples.Summarize()
	}
	t.minTime, t.maxTime = min(t.minTime, summary.MinTime), max(t.maxTime, summary.MaxTime)
	return nil
}
