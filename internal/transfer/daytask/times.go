package daytask

import (
	"bytes"
	"errors"
	"iter"
	"slices"

	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// earlierTimes walks through the times that a part's files have for some series, beside a scan of those series.
// Counts alone miss a deletion if its series has gained as many samples as it has lost.
type earlierTimes struct {
	next func() (series.Key, []int64, bool)
	stop func()
	err  error

	// key and times are what the scan has not passed of the files' present piece. key is nil after the last.
	key   series.Key
	times []int64
	// hasMissed says that the scan's present series lacks a time that it has passed.
	hasMissed bool
	decoder   chunk.Decoder
}

var errStopped = errors.New("no more pieces are wanted")

// openTimes returns the times of the series that keeps picks. Its stop must be called.
func (j *Job) openTimes(keeps func(series.Key) bool) *earlierTimes {
	e := new(earlierTimes)
	e.next, e.stop = iter.Pull2(func(yield func(series.Key, []int64) bool) {
		var decoder chunk.Decoder
		index := dayfile.NewIndex(j.Start, j.Files, keeps)
		index.BatchBytes = j.CompareBytes
		e.err = index.EachPiece(func(row *dayfile.Row, encoded []byte) error {
			samples, err := decoder.Decode(encoded)
			if err == nil && !yield(row.Key, samples.Times) {
				return errStopped
			}
			return err
		})
	})
	e.advance()
	return e
}

func (e *earlierTimes) advance() { e.key, e.times, _ = e.next() }

// pass moves beyond the scan's next piece.
func (e *earlierTimes) pass(piece stream.Record) error {
	now, err := piece.Samples(&e.decoder)
	if err != nil {
		return err
	}
	for e.key != nil && bytes.Compare(e.key, piece.Key()) < 0 {
		e.advance()
	}
	for last := piece.Summary().MaxTime; bytes.Equal(e.key, piece.Key()) && e.times[0] <= last; {
		_, isKept := slices.BinarySearch(now.Times, e.times[0])
		e.hasMissed = e.hasMissed || !isKept
		if e.times = e.times[1:]; len(e.times) == 0 {
			e.advance()
		}
	}
	return e.err
}

// endSeries reports whether the series that the scan has just finished lacks a time that the files have.
func (e *earlierTimes) endSeries(key series.Key) (hasLost bool) {
	hasLost, e.hasMissed = e.hasMissed || bytes.Equal(e.key, key), false
	return hasLost
}
