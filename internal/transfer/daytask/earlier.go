package daytask

import (
	"bytes"
	"errors"

	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// errNeedsWhole ends a patch. A patch cannot remove a series. It must not hide deleted samples either,
// which would then stay in the earlier file for as long as their day is kept.
var errNeedsWhole = errors.New("the day must be written whole")

// earlier walks through the series of a part's files, beside a scan of the shard.
type earlier struct {
	index *dayfile.Index
	row   *dayfile.Row // the first that has not been passed
	err   error
}

func (j *Job) openEarlier() *earlier {
	e := &earlier{index: dayfile.NewIndex(j.Start, j.Files, nil)}
	e.advance()
	return e
}

func (e *earlier) advance() { e.row, e.err = e.index.Next() }

func (e *earlier) skipThrough(key series.Key) {
	for e.row != nil && bytes.Compare(e.row.Key, key) <= 0 {
		e.advance()
	}
}

// take returns the tally that the scan's next series has in the files, given the one that it has now.
func (e *earlier) take(key series.Key, now stream.Tally) (was stream.Tally, _ error) {
	for ; e.row != nil && bytes.Equal(e.row.Key, key); e.advance() {
		was.Add(key, e.row.Summary)
	}
	if was.Samples > now.Samples {
		return was, errNeedsWhole
	}
	return was, e.checkEndsAfter(key)
}

// checkEndsAfter fails if the files have a further series up to key, which the scan has not. An empty key is the end.
func (e *earlier) checkEndsAfter(key series.Key) error {
	if e.row != nil && (len(key) == 0 || bytes.Compare(e.row.Key, key) <= 0) {
		return errNeedsWhole
	}
	return e.err
}
