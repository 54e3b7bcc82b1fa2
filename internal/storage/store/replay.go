package store

import (
	"encoding/binary"
	"sync"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/head"
	"kestrelgrid.example/sluice/internal/storage/store/wal"
)

// A change is what a log record holds several of: a run that a head accepted,
// or one that it replaced and must take out of the digests.
//
// It is the uvarint 4×id + flags, and then a batch entry if the series is new,
// or else only the run. Naming series by number makes the log of live writes an
// eighth the size of their batches, and logging only what was accepted lets
// replay skip the check for conflicts.
type change struct {
	id     head.ID
	key    series.Key // only if the series is new
	retire bool
	run    batch.Run
}

const (
	flagNew = 1 << iota
	flagRetire
	flagBits = iota
)

func (c *change) append(dst []byte) []byte {
	header := uint64(c.id) << flagBits
	if c.retire {
		header |= flagRetire
	}
	if c.key != nil {
		return c.run.Append(batch.AppendKey(binary.AppendUvarint(dst, header|flagNew), c.key))
	}
	return c.run.Append(binary.AppendUvarint(dst, header))
}

// cut sets c to the record's first change, and returns the others.
func (c *change) cut(record []byte) (rest []byte, err error) {
	header, n := binary.Uvarint(record)
	if n <= 0 {
		return nil, batch.ErrMalformed
	}
	c.id, c.key, c.retire = head.ID(header>>flagBits), nil, header&flagRetire != 0
	if header&flagNew != 0 {
		c.key, c.run, rest, err = batch.Cut(record[n:])
	} else {
		c.run, rest, err = batch.CutRun(record[n:])
	}
	return rest, err
}

// A head is sealed before its log would take more than a second or two to
// replay. The unit of cost is a sample in an encoded chunk.
const (
	maxReplayCost   = 160e6
	plainSampleCost = 12
)

func (h *fresh) insert(s *head.Series, run batch.Run, summary *chunk.Summary) error {
	if run.Encoded {
		h.replayCost += int64(summary.Count) + 16*plainSampleCost
	} else {
		h.replayCost += int64(summary.Count) * plainSampleCost
	}
	return h.Insert(s, run, summary)
}

// A replayer rebuilds a head from its log.
type replayer struct {
	*fresh
	tally
	hashes []uint64 // by ID
}

func newReplayer(number int64) *replayer {
	return &replayer{fresh: &fresh{Head: head.New(), number: number}}
}

func (s *Store) replay(number int64) (_ *fresh, err error) {
	r := newReplayer(number)
	// Sorting the series takes as long as the rest, so it runs beside it.
	var sorter sync.WaitGroup
	applied := make(chan struct{}, 1)
	sorter.Go(func() {
		for range applied {
			r.Sort()
		}
	})
	r.log, err = wal.Open(s.fs, s.logPath(number), func(record []byte) error {
		err := r.apply(record)
		select {
		case applied <- struct{}{}:
		default:
		}
		return err
	})
	close(applied)
	sorter.Wait()
	if err != nil {
		return nil, err
	}
	return r.fresh, nil
}

func (r *replayer) apply(record []byte) (err error) {
	var (
		changes [head.WarmSeries]change
		targets [head.WarmSeries]*head.Series
	)
	for r.reset(); len(record) > 0; {
		n := 0
		for ; n < len(changes) && len(record) > 0; n++ {
			c := &changes[n]
			if record, err = c.cut(record); err != nil {
				return err
			}
			if c.key != nil {
				hash := digest.Hash(c.key)
				r.Create(c.key, hash)
				r.hashes = append(r.hashes, hash)
			}
			if targets[n] = r.Series(c.id); targets[n] == nil {
				return batch.ErrMalformed
			}
		}
		r.WarmTails(targets[:n])
		for i := range n {
			if err := r.redo(targets[i], &changes[i]); err != nil {
				return err
			}
		}
	}
	r.Publish(&r.delta, r.minTime, r.maxTime)
	return nil
}

func (r *replayer) redo(s *head.Series, c *change) error {
	if c.retire {
		samples, err := r.decoder.Decode(c.run)
		r.delta.Remove(digest.WeightOf(r.hashes[c.id]), samples)
		r.overrides = true
		return err
	}
	var summary chunk.Summary
	if err := r.count(c.run, r.hashes[c.id], &summary); err != nil {
		return err
	}
	return r.insert(s, c.run, &summary)
}
