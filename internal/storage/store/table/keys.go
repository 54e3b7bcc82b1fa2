package table

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"sort"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// The tree of keys has an entry for each block of up to 32 series, under the key of the last. Neighbours
// differ only in the ends of a few values, so the others are stored as edits of that key, in about a
// quarter of the space. A scattered export reads nearly every page of keys, so that is most of its cost.
//
// The entry's value is, for each series, a uvarint size and then: the uvarint number, and the edits.
// An edit is the uvarint bytes to copy, the uvarint bytes to skip, and a text to add with its uvarint size.
//
// A series' ordinal is 32 × its block's ordinal + its place in the block. A block of long keys ends
// early, so some ordinals belong to no series.
const (
	blockSeries   = 32
	blockKeyBytes = 16 << 10
)

type keysWriter struct {
	tree  *tree.Writer
	rows  []Row // of the open block
	text  []byte
	value []byte
	row   []byte
}

// add returns the series' ordinal.
func (w *keysWriter) add(key series.Key, number uint64) int64 {
	ordinal := w.tree.Len()*blockSeries + int64(len(w.rows))
	w.text = append(w.text, key...)
	w.rows = append(w.rows, Row{Key: w.text[len(w.text)-len(key):], Number: number})
	if len(w.rows) == blockSeries || len(w.text) > blockKeyBytes {
		w.endBlock()
	}
	return ordinal
}

func (w *keysWriter) endBlock() {
	if len(w.rows) == 0 {
		return
	}
	last := w.rows[len(w.rows)-1].Key
	w.value = w.value[:0]
	for _, row := range w.rows {
		w.row = appendEdits(binary.AppendUvarint(w.row[:0], row.Number), last, row.Key)
		w.value = append(binary.AppendUvarint(w.value, uint64(len(w.row))), w.row...)
	}
	w.tree.Add(last, w.value)
	w.rows, w.text = w.rows[:0], w.text[:0]
}

func (w *keysWriter) finish() tree.Root {
	w.endBlock()
	return w.tree.Finish()
}

// appendEdits appends the edits that make key from base. Each replaces the end of one field.
func appendEdits(dst []byte, base, key series.Key) []byte {
	restOfField := func(k series.Key) int {
		if i := bytes.IndexByte(k, 0); i >= 0 {
			return i
		}
		return len(k)
	}
	for len(key) > 0 {
		same := tree.SharedPrefix(base, key)
		base, key = base[same:], key[same:]
		skip, add := restOfField(base), restOfField(key)
		if len(base) == 0 || len(key) == 0 {
			skip, add = 0, len(key)
		}
		dst = binary.AppendUvarint(dst, uint64(same))
		dst = binary.AppendUvarint(dst, uint64(skip))
		dst = append(binary.AppendUvarint(dst, uint64(add)), key[:add]...)
		base, key = base[skip:], key[add:]
	}
	return dst
}

// applyEdits undoes appendEdits. It returns nil if they are malformed.
func applyEdits(dst, base series.Key, edits []byte) series.Key {
	// Most edits replace a few bytes by as many. Those are made in one copy of base, which saves two calls of memmove each.
	dst = append(dst, base...)
	copied, done := dst[len(dst)-len(base):], 0
	for len(edits) >= 3 && edits[1] == edits[2] && edits[0]|edits[1] < 0x80 {
		from, add := done+int(edits[0]), int(edits[2])
		if from+add > len(copied) || 3+add > len(edits) {
			return nil
		}
		for i, b := range edits[3 : 3+add] {
			copied[from+i] = b
		}
		done, edits = from+add, edits[3+add:]
	}
	for dst, base = dst[:len(dst)-len(base)+done], base[done:]; len(edits) > 0; {
		var same, skip, add int
		if len(edits) >= 3 && edits[0]|edits[1]|edits[2] < 0x80 { // as in nearly every edit
			same, skip, add, edits = int(edits[0]), int(edits[1]), int(edits[2]), edits[3:]
		} else {
			same, edits = cutSize(edits)
			skip, edits = cutSize(edits)
			add, edits = cutSize(edits)
		}
		if same+skip > len(base) || add > len(edits) {
			return nil
		}
		dst = append(append(dst, base[:same]...), edits[:add]...)
		base, edits = base[same+skip:], edits[add:]
	}
	return dst
}

// cutSize splits a uvarint off src. A malformed one is taken to be too large for any key.
func cutSize(src []byte) (size int, rest []byte) {
	if len(src) > 0 && src[0] < 0x80 {
		return int(src[0]), src[1:]
	}
	wide, n := binary.Uvarint(src)
	if n <= 0 || wide > 1<<24 {
		return 1 << 24, nil
	}
	return int(wide), src[n:]
}

// A keysReader reads the series of a file by ordinal or by key.
type keysReader struct {
	file   *File
	blocks tree.Cursor
	block  int64 // the one that base and rows belong to, if there are rows
	base   series.Key
	rows   [][]byte
}

func (r *keysReader) reset(f *File, readAhead int64) {
	r.file, r.rows = f, r.rows[:0]
	r.blocks.Reset(f.Disk, f.Keys, readAhead)
	r.blocks.Shared = f.Shared
}

// end returns an ordinal that is beyond all series.
func (r *keysReader) end() int64 { return r.file.Keys.Entries * blockSeries }

// load reads a block.
func (r *keysReader) load(block int64) error {
	if len(r.rows) > 0 && block == r.block {
		return nil
	}
	r.rows = r.rows[:0]
	if err := r.blocks.Goto(block); err != nil {
		return err
	}
	if !r.blocks.Valid() {
		return r.malformed()
	}
	r.block, r.base = block, r.blocks.AppendKey(r.base[:0])
	for value := r.blocks.Value(); len(value) > 0; {
		size, rest := cutSize(value)
		if size > len(rest) || len(r.rows) == blockSeries {
			r.rows = r.rows[:0]
			break
		}
		r.rows, value = append(r.rows, rest[:size]), rest[size:]
	}
	if len(r.rows) == 0 {
		return r.malformed()
	}
	return nil
}

// read sets row to the series with an ordinal, in row's own memory. If that ordinal
// belongs to no series, it sets row to the one before, and exact is false.
func (r *keysReader) read(ordinal int64, row *Row) (exact bool, _ error) {
	if err := r.load(ordinal / blockSeries); err != nil {
		return false, err
	}
	place := int(ordinal % blockSeries)
	encoded := r.rows[min(place, len(r.rows)-1)]
	number, n := binary.Uvarint(encoded)
	row.Key, row.Number = applyEdits(row.Key[:0], r.base, encoded[max(n, 0):]), number
	if len(row.Key) == 0 || number == 0 {
		return false, r.malformed()
	}
	return place < len(r.rows), nil
}

// number is read, for a caller that needs no key.
func (r *keysReader) number(ordinal int64) (uint64, error) {
	if err := r.load(ordinal / blockSeries); err != nil {
		return 0, err
	}
	number, _ := binary.Uvarint(r.rows[min(int(ordinal%blockSeries), len(r.rows)-1)])
	return number, nil
}

// nextIn returns the first series from an ordinal on that may be in a subset, or else the start of the next block.
func (r *keysReader) nextIn(subset *Subset, ordinal int64) (next int64, found bool, _ error) {
	block := ordinal / blockSeries
	if err := r.load(block); err != nil {
		return 0, false, err
	}
	for place := int(ordinal % blockSeries); place < len(r.rows); place++ {
		if number, _ := binary.Uvarint(r.rows[place]); subset.mayHave(number) {
			return block*blockSeries + int64(place), true, nil
		}
	}
	return (block + 1) * blockSeries, false, nil
}

// after returns the ordinal of the series after the given one, whose block must be loaded.
func (r *keysReader) after(ordinal int64) int64 {
	if int(ordinal%blockSeries)+1 < len(r.rows) {
		return ordinal + 1
	}
	return (ordinal/blockSeries + 1) * blockSeries
}

// search returns the ordinal of key, or of what follows it. It uses the memory of scratch.
func (r *keysReader) search(key series.Key, scratch *Row) (ordinal int64, err error) {
	r.rows = r.rows[:0]
	if err := r.blocks.Seek(key); err != nil || !r.blocks.Valid() {
		return r.end(), err
	}
	if err := r.load(r.blocks.Ordinal()); err != nil {
		return 0, err
	}
	first := r.block * blockSeries
	place := sort.Search(len(r.rows)-1, func(i int) bool {
		_, failed := r.read(first+int64(i), scratch)
		err = cmp.Or(err, failed)
		return bytes.Compare(scratch.Key, key) >= 0
	})
	return first + int64(place), err
}

func (r *keysReader) malformed() error { return disk.Corrupt(r.file.Disk.Path, "malformed keys") }
