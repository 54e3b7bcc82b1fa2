package table

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// ScratchSuffix ends the names of the files that a Writer sorts in. A crash may leave them behind.
const ScratchSuffix = ".scratch"

// IndexPasses is how often Finish goes through all series: by their IDs, and by their numbers.
const IndexPasses = 2

// A Writer writes a new table file.
type Writer struct {
	// OnIndexed, if set, is called IndexPasses times for each series while Finish runs.
	OnIndexed func()

	out    *tree.Output
	hasher series.Hasher
	memory int64
	info   Info

	keys         keysWriter
	postings     postingsWriter
	count        int64
	ids, numbers sorter
}

// NewWriter starts a table in out, which has the given path. The writer holds about memory bytes.
func NewWriter(out *tree.Output, fs vfs.FS, path string, hasher series.Hasher, memory int64) *Writer {
	return &Writer{
		out: out, hasher: hasher, memory: memory, info: Info{FirstNumber: math.MaxUint64},
		keys:     keysWriter{tree: tree.NewWriter(out, 0)},
		postings: postingsWriter{tree: tree.NewWriter(out, 0), maxBytes: memory / 2, byLabel: make(map[string]*posting)},
		ids:      sorter{fs: fs, path: path + ".ids" + ScratchSuffix, memory: memory / 4},
		numbers:  sorter{fs: fs, path: path + ".numbers" + ScratchSuffix, memory: memory / 4},
	}
}

// Add appends a series. Keys must rise.
func (w *Writer) Add(key series.Key, number uint64) error {
	ordinal := w.keys.add(key, number)
	w.postings.add(key, ordinal)
	w.count++
	w.info.FirstNumber, w.info.LastNumber = min(w.info.FirstNumber, number), max(w.info.LastNumber, number)
	w.info.LongestKey = max(w.info.LongestKey, len(key))
	id := w.hasher.ID(key)
	return errors.Join(
		w.ids.add(record{id.Hi, id.Lo, number}),
		w.numbers.add(record{number, uint64(ordinal)}),
		w.out.Err(),
	)
}

// Finish makes the file's contents durable, and closes it.
func (w *Writer) Finish() (info Info, err error) {
	w.postings.flush()
	w.info.Keys, w.info.Postings = w.keys.finish(), w.postings.tree.Finish()
	w.postings = postingsWriter{} // the filter takes its memory

	var key, value []byte
	ids, filter := tree.NewWriter(w.out, 0), newFilter(w.count, w.memory/2)
	err = w.ids.drain(func(r record) {
		id := series.ID{Hi: r[0], Lo: r[1]}
		key, value = appendID(key[:0], id), binary.AppendUvarint(value[:0], r[2])
		ids.Add(key, value)
		filter.add(id)
		w.noteIndexed()
	})
	if err != nil {
		return Info{}, err
	}
	w.info.IDs, w.info.Filter = ids.Finish(), w.out.Append(filter)

	numbers := tree.NewWriter(w.out, 0)
	err = w.numbers.drain(func(r record) {
		key, value = be.AppendUint64(key[:0], r[0]), binary.AppendUvarint(value[:0], r[1])
		numbers.Add(key, value)
		w.noteIndexed()
	})
	if err != nil {
		return Info{}, err
	}
	w.info.Numbers = numbers.Finish()
	w.info.Extent, err = w.out.Finish()
	return w.info, err
}

func (w *Writer) noteIndexed() {
	if w.OnIndexed != nil {
		w.OnIndexed()
	}
}

// Close removes the writer's scratch files. It is needed after Finish too.
func (w *Writer) Close() {
	w.ids.close()
	w.numbers.close()
}
