package prom

import (
	"errors"
	"io"
	"math/bits"
	"sync"
	"unsafe"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/writeproto"
	"kestrelgrid.example/sluice/internal/write"
)

// A batch's size is a power of two in this range. It has room for that many bytes
// of keys and samples, and for the series of a usual message of that size.
const (
	minBatchSize = 64 << 10
	maxBatchSize = 4 << 20

	sizePerSample = 16
	sizePerSeries = 128
	// decoderBytes covers a decoder and the labels of the series that it reads.
	decoderBytes = 32 << 10
)

// A batch is the part of a write request that is saved in one go.
type batch struct {
	size   int
	arena  *writeproto.Arena
	series []write.Series
}

// batchSize returns a size that usually takes a whole message, if the budget allows.
func (s *server) batchSize(version writeproto.Version, messageBytes int) int {
	if version == writeproto.V2 {
		messageBytes *= 3 // its labels are references
	}
	size, most := minBatchSize, min(s.ledger.Limit(flow.Work)/20, s.ledger.Unpinned()/16)
	for size < min(messageBytes, maxBatchSize) && int64(2*size) <= most {
		size *= 2
	}
	return size
}

// batchBytes returns the memory that decoding into a batch of the given size takes.
func batchBytes(size int) int64 {
	return int64(size + size/sizePerSeries*int(unsafe.Sizeof(write.Series{})) + decoderBytes)
}

// savingBytes returns what the coordinator usually needs at most to save a batch of the given size.
func (s *server) savingBytes(size int) int64 {
	return int64(write.Bytes(s.shards, size/sizePerSeries, size/sizePerSample))
}

func (b *batch) samples() (count int) {
	for i := range b.series {
		count += b.series[i].Len()
	}
	return count
}

// fill replaces b's series by the decoder's next ones, and reports whether they are its last.
func (b *batch) fill(decoder *writeproto.Decoder, tally *receipt) (last bool) {
	b.arena.Reset()
	b.series = b.series[:0]
	for len(b.series) < cap(b.series) {
		switch key, samples, err := decoder.Next(b.arena); {
		case err == nil:
			b.series = append(b.series, write.Series{Key: key, Samples: samples})
		case errors.Is(err, io.EOF):
			return true
		case errors.Is(err, writeproto.ErrFull):
			return false
		default:
			tally.refuse(err)
		}
	}
	return false
}

// A batchPool recycles batches by size.
type batchPool [bits.UintSize]sync.Pool

func (p *batchPool) get(size int) *batch {
	if b, ok := p[bits.TrailingZeros(uint(size))].Get().(*batch); ok {
		return b
	}
	return &batch{size, writeproto.NewArena(size), make([]write.Series, 0, size/sizePerSeries)}
}

func (p *batchPool) put(b *batch) { p[bits.TrailingZeros(uint(b.size))].Put(b) }
