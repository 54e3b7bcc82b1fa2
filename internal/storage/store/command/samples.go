package command

import (
	"encoding/binary"

	"kestrelgrid.example/sluice/internal/base/varint"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/value"
)

// A Write or Replace holds the generation of the table that its numbers belong to, the keys
// of the series that had no number yet, and an item for each item of the batch.
//
// An item starts with the uvarint 4×zigzag(its number - the last number) + form. If the
// series is named by a key, the uvarint 4×(index of the key) + byKey comes before that, and
// the difference is 0. A live sample takes 4 to 9 bytes.
const (
	sameTime  = iota // a value follows, for the time of the last single sample
	otherTime        // the varint difference from that time follows, and a value
	wholeRun         // a batch.Run follows
	byKey
)

// A Writer builds a Write or a Replace.
type Writer struct {
	dst    []byte
	number uint64
	time   int64
}

// NewWriter starts a command in dst.
func NewWriter(dst []byte, kind Kind, generation uint64, keys []series.Key) Writer {
	dst = binary.AppendUvarint(append(dst, byte(kind)), generation)
	dst = binary.AppendUvarint(dst, uint64(len(keys)))
	for _, key := range keys {
		dst = appendText(dst, key)
	}
	return Writer{dst: dst}
}

// UseKey makes the next item one of the series with one of the command's keys.
// It returns what to give as that item's number.
func (w *Writer) UseKey(index int) (number uint64) {
	w.dst = binary.AppendUvarint(w.dst, uint64(index)<<2+byKey)
	return w.number
}

// AddSample adds an item of one sample.
func (w *Writer) AddSample(number uint64, t int64, v float64) {
	w.startSample(number, t)
	w.dst = value.Append(w.dst, v)
}

// Add adds an item of another command, under the given number.
func (w *Writer) Add(number uint64, item *Item) {
	if item.Value == nil {
		w.AddRun(number, item.Run)
		return
	}
	w.startSample(number, item.Time)
	w.dst = append(w.dst, item.Value...)
}

func (w *Writer) startSample(number uint64, t int64) {
	if t == w.time {
		w.startItem(number, sameTime)
	} else {
		w.startItem(number, otherTime)
		w.dst = varint.Append(w.dst, varint.Zigzag(t-w.time))
	}
	w.time = t
}

// AddRun adds an item of any samples.
func (w *Writer) AddRun(number uint64, run batch.Run) {
	w.startItem(number, wholeRun)
	w.dst = run.Append(w.dst)
}

func (w *Writer) startItem(number, form uint64) {
	w.dst = varint.Append(w.dst, varint.Zigzag(int64(number-w.number))<<2+form)
	w.number = number
}

// Bytes returns the command.
func (w *Writer) Bytes() []byte { return w.dst }

// An Item is a single sample, or else a run. It shares the command's memory.
type Item struct {
	Number uint64
	Time   int64
	Value  []byte // as package value encodes it; nil in a run
	Run    batch.Run
}

// A Reader reads a Write or a Replace.
type Reader struct {
	Generation uint64
	Keys       []series.Key
	// Numbers are those of Keys. The caller sets them before it reads the items.
	Numbers []uint64

	body   reader
	number uint64
	time   int64
}

// Reset reads the front of a command, up to its items.
func (r *Reader) Reset(command []byte) error {
	clear(r.Keys)
	*r = Reader{Keys: r.Keys[:0], Numbers: r.Numbers[:0], body: readBody(command)}
	r.Generation = r.body.Uvarint()
	for n := r.body.Uvarint(); n > 0 && !r.body.Failed; n-- {
		r.Keys = append(r.Keys, r.body.text())
	}
	return r.body.err()
}

// Read fills items, and returns those that it has filled. They are none at the end of the command.
func (r *Reader) Read(items []Item) ([]Item, error) {
	n := 0
	for n < len(items) && len(r.body.Rest) > 0 {
		if n += r.readSamples(items[n:]); n < len(items) && len(r.body.Rest) > 0 {
			r.read(&items[n])
			n++
		}
	}
	return items[:n], r.body.err()
}

// readSamples is read for as long as the items are single samples of known series, with varints that fit a word.
func (r *Reader) readSamples(items []Item) (n int) {
	const longest = 2*varint.WordBytes + value.MaxBytes
	src, number, time := r.body.Rest, r.number, r.time
	for ; n < len(items) && len(src) >= longest; n++ {
		head, headSize := varint.FromWord(binary.LittleEndian.Uint64(src))
		difference, timeSize := varint.FromWord(binary.LittleEndian.Uint64(src[headSize:]))
		if head&1 == sameTime {
			difference, timeSize = 0, 0
		}
		rest := src[headSize+timeSize:]
		size := value.Size(rest)
		if head&3 > otherTime || max(headSize, timeSize) > varint.WordBytes || size == 0 {
			break
		}
		number, time = number+uint64(varint.Unzigzag(head>>2)), time+varint.Unzigzag(difference)
		item := &items[n]
		item.Number, item.Time, item.Value, src = number, time, rest[:size], rest[size:]
	}
	r.body.Rest, r.number, r.time = src, number, time
	return n
}

func (r *Reader) read(item *Item) {
	head := r.body.Uvarint()
	if head&3 != byKey {
		r.number += uint64(varint.Unzigzag(head >> 2))
		item.Number = r.number
	} else if index := head >> 2; index < uint64(len(r.Numbers)) {
		item.Number = r.Numbers[index]
		head = r.body.Uvarint()
	} else {
		r.body.Fail()
	}
	switch head & 3 {
	case wholeRun:
		var err error
		item.Value = nil
		item.Run, r.body.Rest, err = batch.CutRun(r.body.Rest)
		if err != nil {
			r.body.Fail()
		}
		return
	case otherTime:
		r.time += r.body.Varint()
	}
	size := value.Size(r.body.Rest)
	if size == 0 {
		r.body.Fail()
	}
	item.Time, item.Value = r.time, r.body.Bytes(uint64(size))
}
