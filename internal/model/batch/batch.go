// Package batch encodes the samples that one call brings to a shard's leader, and the
// refusals that come back.
//
// A batch is a sequence of items, so batches can be joined by appending one to another.
// It is gathered from many requests, so a series may appear in several items, with times
// that repeat or go back. Items take effect in their order.
package batch

import (
	"encoding/binary"
	"errors"
	"math"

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
	dst = binary.LittleEndian.AppendUint64(binary.AppendVarint(dst, t), math.Float64bits(v))
	dst[start-1] = byte(len(dst)-start) << 1
	return dst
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

// A Reason says why a shard will never save a sample.
type Reason uint8

const (
	// Conflict means that another value is saved for the same series and time.
	Conflict Reason = iota + 1
	// Expired means that the sample lies before the shard's retention cutoff.
	Expired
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
