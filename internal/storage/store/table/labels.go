package table

import (
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// MaxLabels bounds the number of distinct labels of the file's series.
func (i *Info) MaxLabels() int64 { return i.Postings.Entries }

// EachLabel visits every label of the file's series, once for each group that has it, until visit fails.
// It reads only the postings. A label is encoded as in a key, and is valid during its visit.
func (f *File) EachLabel(readAhead int64, visit func(label series.Key) error) error {
	var postings tree.Cursor
	postings.Reset(f.Disk, f.Postings, readAhead)
	defer postings.Release()
	var key []byte
	for ordinal := range f.Postings.Entries {
		if err := postings.Goto(ordinal); err != nil {
			return err
		}
		if key = postings.AppendKey(key[:0]); len(key) > groupNameBytes {
			if err := visit(key[groupNameBytes:]); err != nil {
				return err
			}
		}
	}
	return nil
}
