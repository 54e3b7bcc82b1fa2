package daytask

import (
	"bytes"
	"errors"
	"iter"
	"math"
	"slices"

	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A difference says what has become of the samples that the files have for a series.
type difference struct{ hasLost, hasOtherValue bool }

// earlierSamples walks through the samples that a part's files have for some series, beside a scan of those series.
// Counts alone miss a deletion if its series has gained as many samples as it has lost.
type earlierSamples struct {
	next func() (series.Key, chunk.Samples, bool)
	stop func()
	err  error

	// key and rest are what the scan has not passed of the files' present piece. key is nil after the last.
	key  series.Key
	rest chunk.Samples
	// found is about the scan's present series, as far as it has come.
	found   difference
	decoder chunk.Decoder
}

var errStopped = errors.New("no more pieces are wanted")

// openSamples returns the samples of the series that keeps picks. Its stop must be called.
func (j *Job) openSamples(keeps func(series.Key) bool) *earlierSamples {
	e := new(earlierSamples)
	e.next, e.stop = iter.Pull2(func(yield func(series.Key, chunk.Samples) bool) {
		var decoder chunk.Decoder
		index := dayfile.NewIndex(j.Start, j.Files, keeps)
		index.BatchBytes = j.CompareBytes
		e.err = index.EachPiece(func(row *dayfile.Row, encoded []byte) error {
			samples, err := decoder.Decode(encoded)
			if err == nil && !yield(row.Key, samples) {
				return errStopped
			}
			return err
		})
	})
	e.advance()
	return e
}

func (e *earlierSamples) advance() { e.key, e.rest, _ = e.next() }

// pass moves beyond the scan's next piece.
func (e *earlierSamples) pass(piece stream.Record) error {
	now, err := piece.Samples(&e.decoder)
	if err != nil {
		return err
	}
	for e.key != nil && bytes.Compare(e.key, piece.Key()) < 0 {
		e.advance()
	}
	for last := piece.Summary().MaxTime; bytes.Equal(e.key, piece.Key()) && e.rest.Times[0] <= last; {
		if i, isKept := slices.BinarySearch(now.Times, e.rest.Times[0]); !isKept {
			e.found.hasLost = true
		} else if math.Float64bits(now.Values[i]) != math.Float64bits(e.rest.Values[0]) {
			e.found.hasOtherValue = true
		}
		if e.rest.Times, e.rest.Values = e.rest.Times[1:], e.rest.Values[1:]; e.rest.Len() == 0 {
			e.advance()
		}
	}
	return e.err
}

// endSeries returns how the series that the scan has just finished differs from the files.
func (e *earlierSamples) endSeries(key series.Key) (found difference) {
	found, e.found = e.found, difference{}
	found.hasLost = found.hasLost || bytes.Equal(e.key, key)
	return found
}
