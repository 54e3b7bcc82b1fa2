package segment

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/tree"
)

// A Writer writes a new segment.
type Writer struct {
	out            output
	info           Info
	index, digests *tree.Writer
	postings       postingsWriter
	filter         Filter

	key     series.Key
	entry   entry
	scratch []byte
}

// syncBytes bounds the dirty pages of a file being written, so that the final
// sync of a large segment does not hold up the log's.
const syncBytes = 32 << 20

// output is a tree.Sink.
type output struct {
	file         vfs.File
	buffer       *bufio.Writer
	size, synced int64
	err          error
}

func (o *output) Append(data []byte) tree.Block {
	block := tree.Block{Offset: o.size, Size: uint32(len(data)), Checksum: disk.Checksum(data)}
	if o.size += int64(len(data)); o.err == nil {
		_, o.err = o.buffer.Write(data)
	}
	if o.size-o.synced > syncBytes {
		o.sync()
	}
	return block
}

func (o *output) sync() {
	if o.err == nil {
		o.err = o.buffer.Flush()
	}
	if o.synced = o.size; o.err == nil {
		o.err = o.file.SyncData()
	}
}

// Create starts a segment of at most maxSeries series. The writer holds about memory bytes.
func Create(fs vfs.FS, path string, maxSeries, memory int64) (*Writer, error) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, disk.WriteError(err)
	}
	bufferBytes := int(min(memory/16, 256<<10))
	w := &Writer{
		out:    output{file: file, buffer: bufio.NewWriterSize(file, bufferBytes)},
		info:   Info{MinTime: math.MaxInt64, MaxTime: math.MinInt64},
		filter: newFilter(maxSeries, memory/2),
	}
	// Only the index grows between the chunks; the other trees' leaves come in runs anyway.
	w.index, w.digests = tree.NewWriter(&w.out, bufferBytes), tree.NewWriter(&w.out, 0)
	w.postings = postingsWriter{tree: tree.NewWriter(&w.out, 0), maxBytes: memory * 3 / 8, byLabel: make(map[string]*posting)}
	return w, nil
}

// Add appends a fragment. Fragments must come in order of key and time.
// It may change the bytes of encoded.
func (w *Writer) Add(key series.Key, summary chunk.Summary, encoded []byte) error {
	switch {
	case !bytes.Equal(key, w.key):
		w.endSeries()
		w.key, w.entry = append(w.key[:0], key...), append(w.entry[:0], firstOfSeries)
		w.postings.add(key, w.index.Len())
		w.filter.add(digest.Hash(key))
		w.info.Series++
		w.info.LongestKey = max(w.info.LongestKey, len(key))
	case w.entry.len() == maxFragments:
		w.index.Add(appendTime(append(w.key, 0), w.entry.fragment(maxFragments-1).maxTime()), w.entry)
		w.entry = append(w.entry[:0], 0)
	}
	w.entry = w.entry.appendFragment(summary, w.out.Append(encoded))
	w.info.Samples += int64(summary.Count)
	w.info.MinTime, w.info.MaxTime = min(w.info.MinTime, summary.MinTime), max(w.info.MaxTime, summary.MaxTime)
	return disk.WriteError(w.out.err)
}

func (w *Writer) endSeries() {
	if len(w.entry) > 0 {
		w.entry[0] |= lastOfSeries
		w.key = append(w.key, lastSuffix...)
		w.index.Add(w.key, w.entry)
	}
}

// AddCells appends digests. They must come in order of width and time.
func (w *Writer) AddCells(width int64, cells []digest.Cell) {
	for _, c := range cells {
		w.scratch = binary.AppendVarint(le.AppendUint64(appendCellKey(w.scratch[:0], width, c.Start), c.Sum), c.Count)
		w.digests.Add(w.scratch[:cellKeyBytes], w.scratch[cellKeyBytes:])
	}
}

// Finish makes the file's contents durable, and closes it.
func (w *Writer) Finish() (Info, error) {
	w.endSeries()
	w.postings.flush()
	w.info.Index, w.info.Postings, w.info.Digests = w.index.Finish(), w.postings.tree.Finish(), w.digests.Finish()
	w.info.Filter = w.out.Append(w.filter)
	w.info.Size = w.out.size
	w.out.sync()
	return w.info, disk.WriteError(errors.Join(w.out.err, w.out.file.Close()))
}

// Abandon closes a file that is not wanted after all.
func (w *Writer) Abandon() { _ = w.out.file.Close() }
