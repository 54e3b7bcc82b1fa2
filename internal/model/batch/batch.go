// Package batch encodes the samples that one call brings to a shard's leader, and the
// refusals that come back.
//
// A batch is a sequence of items, so batches can be joined by appending one to another.
// It is gathered from many requests, so a series may appear in several items, with times
// that repeat or go back. Items take effect in their order.
//
//	items = batch.AppendSample(items, id, time, value)
package batch

import (
	"encoding/binary"
	"errors"
	"math"

	"kestrelgrid.example/sluice/internal/base/varint"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// MaxBytes is the size of the largest batch.
const MaxBytes = 1 << 20

// ErrMalformed means that bytes are not a batch.
var ErrMalformed = errors.New("malformed batch")

// An Item is a run of samples of one series. It is encoded as the ID, the key's length as a
// uvarint, the key, and the run. A live sample without its key takes 32 bytes.
type Item struct {
	ID series.ID
	// Key is empty unless the sender thinks that the series may be new. A key also
	// serves the later items of the same batch that have its ID.
	Key series.Key
	Run Run
}

// Append appends the encoded item to dst.
func (it Item) Append(dst []byte) []byte {
	dst = it.ID.Append(dst)
	dst = binary.AppendUvarint(dst, uint64(len(it.Key)))
	dst = append(dst, it.Key...)
	return it.Run.Append(dst)
}

// AppendSample appends an item of one sample, without its key. Live writes
// consist of such items, and an Encoder takes several times as long for them.
func AppendSample(dst []byte, id series.ID, t int64, v float64) []byte {
	dst = append(id.Append(dst), 0, 0)
	start := len(dst)
	dst = binary.LittleEndian.AppendUint64(varint.Append(dst, varint.Zigzag(t)), math.Float64bits(v))
	dst[start-1] = byte(len(dst)-start) << 1
	return dst
}

// shortRun returns the run of a batch's first item, if that has no key, and is plain and short as a live one is.
func shortRun(batch []byte) (plain []byte, ok bool) {
	if len(batch) < shortHeader || batch[shortHeader-2] != 0 || batch[shortHeader-1]&0x81 != 0 {
		return nil, false
	}
	end := shortHeader + int(batch[shortHeader-1]>>1)
	return batch[shortHeader:min(end, len(batch))], end <= len(batch)
}

// shortHeader is an ID, and two lengths of a byte each.
const shortHeader = series.IDBytes + 2

// Size returns the size of a batch's first item. For a live one, it takes a fraction of the time of Cut.
func Size(batch []byte) (int, error) {
	if plain, ok := shortRun(batch); ok {
		return shortHeader + len(plain), nil
	}
	_, rest, err := Cut(batch)
	return len(batch) - len(rest), err
}

// Sample returns the sample of a batch's first item, if that is sound and has only one.
// Live writes consist of such items, and a Decoder takes several times as long for them.
func Sample(batch []byte) (t int64, v float64, ok bool) {
	plain, ok := shortRun(batch)
	if !ok {
		item, _, err := Cut(batch)
		if err != nil || item.Run.Encoded {
			return 0, 0, false
		}
		plain = item.Run.Data
	}
	zigzag, n := varint.Read(plain)
	t = varint.Unzigzag(zigzag)
	if n <= 0 || len(plain) != n+8 || t < series.MinTime || t > series.MaxTime {
		return 0, 0, false
	}
	return t, math.Float64frombits(binary.LittleEndian.Uint64(plain[n:])), true
}

// Cut splits the first item off a batch. The item shares the batch's memory.
// Cut validates neither the key nor the run's samples.
func Cut(batch []byte) (item Item, rest []byte, err error) {
	if len(batch) <= series.IDBytes {
		return Item{}, nil, ErrMalformed
	}
	item.ID = series.ReadID(batch)
	rest = batch[series.IDBytes:]
	size, n := binary.Uvarint(rest)
	if n <= 0 || size > uint64(min(len(rest)-n, series.MaxKeyBytes)) {
		return Item{}, nil, ErrMalformed
	}
	item.Key = series.Key(rest[n : n+int(size)])
	item.Run, rest, err = CutRun(rest[n+int(size):])
	return item, rest, err
}

// Append appends a series' samples to the batch dst, as an item for each chunk.
// Only the first item carries key, which may be nil.
func (e *Encoder) Append(dst []byte, id series.ID, key series.Key, samples chunk.Samples) []byte {
	for samples.Len() > 0 {
		var first chunk.Samples
		first, samples = samples.Cut()
		dst = Item{ID: id, Key: key, Run: e.Run(first)}.Append(dst)
		key = nil
	}
	return dst
}

// A Reason says why a shard has not saved a sample.
type Reason uint8

const (
	// Conflict means that another value is saved for the same series and time.
	Conflict Reason = iota + 1
	// Expired means that the sample lies before the shard's retention cutoff.
	Expired
	// Deferred means that the item has yet to be compared with the shard's files, and must be sent again.
	Deferred
	// Archived says of one item that is Deferred that its comparison needs the archive.
	Archived
)

// A Refusal stands for the samples of one item that were refused for one reason. So a batch
// earns at most two refusals an item, however long its runs are. A refusal never holds the
// saved value: a writer may lack the right to read it.
type Refusal struct {
	Item   int // the index in the batch
	Reason Reason
	Count  int
	Time   int64 // of the first refused sample
}

// AppendDeferred notes that an item is deferred. Such a refusal stands for Count items in a row, which have no other but Archived.
func AppendDeferred(refusals []Refusal, item int) []Refusal {
	if n := len(refusals) - 1; n >= 0 && refusals[n].Reason == Deferred && refusals[n].Item+refusals[n].Count == item {
		refusals[n].Count++
		return refusals
	}
	return append(refusals, Refusal{Item: item, Reason: Deferred, Count: 1})
}

// Span returns the size of a batch's first item, and its first and last time.
func (d *Decoder) Span(batch []byte) (size int, start, end int64, _ error) {
	size, err := Size(batch)
	if t, _, isSingle := Sample(batch); err != nil || isSingle {
		return size, t, t, err
	}
	item, _, _ := Cut(batch) // Size has checked it
	samples, err := d.Decode(item.Run)
	if err != nil {
		return 0, 0, 0, err
	}
	return size, samples.Times[0], samples.Times[samples.Len()-1], nil
}
