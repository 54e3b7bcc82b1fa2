package daytask

import (
	"bytes"
	"maps"
	"slices"

	"kestrelgrid.example/sluice/internal/format/dayfile"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// earlier walks through the series of a part's files, beside a scan of the shard.
type earlier struct {
	index *dayfile.Index
	row   *dayfile.Row // the first that has not been passed
	err   error
	// stale has the files with a series that has lost samples. A patch cannot remove a series. It must not hide
	// deleted samples either, which would then stay in the earlier file for as long as their day is kept.
	stale map[int]bool
	// replaced has the files with a series that has another value now. Only the shard's log can tell whether a deletion came between.
	replaced map[int]bool
	files    []int // for filesOfRow
}

func (j *Job) openEarlier() *earlier {
	e := &earlier{index: dayfile.NewIndex(j.Start, j.Files, nil), stale: make(map[int]bool), replaced: make(map[int]bool)}
	e.advance()
	return e
}

func (e *earlier) advance() { e.row, e.err = e.index.Next() }

func (e *earlier) skipThrough(key series.Key) {
	for e.row != nil && bytes.Compare(e.row.Key, key) <= 0 {
		e.advance()
	}
}

// take returns the files' tally for the scan's next series.
// It marks the files as stale if the series has fewer samples now, or is known to have lost some.
func (e *earlier) take(key series.Key, now stream.Tally, known difference) (was stream.Tally, _ error) {
	for ; e.row != nil && bytes.Compare(e.row.Key, key) < 0; e.advance() {
		mark(e.stale, e.filesOfRow())
	}
	files := e.filesOfRow()
	for ; e.row != nil && bytes.Equal(e.row.Key, key); e.advance() {
		was.Add(key, e.row.Summary)
	}
	if known.hasLost || was.Samples > now.Samples {
		mark(e.stale, files)
	} else if known.hasOtherValue {
		mark(e.replaced, files)
	}
	return was, e.err
}

// endAt says that the scan has no further series up to key. An empty key is the end.
func (e *earlier) endAt(key series.Key) error {
	for ; e.row != nil && (len(key) == 0 || bytes.Compare(e.row.Key, key) <= 0); e.advance() {
		mark(e.stale, e.filesOfRow())
	}
	if e.err == nil && len(e.stale) > 0 {
		return staleError(slices.Sorted(maps.Keys(e.stale)))
	}
	return e.err
}

func (e *earlier) filesOfRow() []int {
	e.files = e.index.AppendFiles(e.files[:0])
	return e.files
}

func mark(set map[int]bool, files []int) {
	for _, file := range files {
		set[file] = true
	}
}

// A staleError ends a patch, and lists the stale files.
type staleError []int

func (staleError) Error() string { return "some files hold samples that have been deleted" }
