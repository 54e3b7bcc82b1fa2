// Package head holds fresh samples in memory until they are sealed.
package head

import (
	"bytes"
	"math"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/digest"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A Head has one writer at a time, which alone may call Find, Create, Series,
// Insert, Publish and the Warm methods. Cursors and the other methods may run beside it.
type Head struct {
	// table is a hash table with linear probing. A slot is the upper half of a
	// key's hash, and the series' ID plus one. It takes a third of the memory of
	// a map, and the collector need not scan it.
	table   []uint64
	pages   [][]Series
	count   int
	keys    []byte // room for more keys
	created []*Series
	grown   int64 // bytes not yet published
	packer  packer
	warmth  int

	order order
	bytes atomic.Int64

	mu               sync.Mutex
	timeline         digest.Timeline
	minTime, maxTime int64
	published        int
}

// An ID numbers a head's series in order of creation.
type ID uint32

const (
	pageSeries  = 128
	seriesBytes = 64 + 16 + 48 // a Series, its slots, and its place in the order
)

// New returns an empty head.
func New() *Head {
	return &Head{table: make([]uint64, 16), minTime: math.MaxInt64, maxTime: math.MinInt64}
}

// Series returns the series with the given ID, or nil.
func (h *Head) Series(id ID) *Series {
	if int(id) >= h.count {
		return nil
	}
	return &h.pages[id/pageSeries][id%pageSeries]
}

// Find returns the series with the given key and digest.Hash, or nil.
func (h *Head) Find(key series.Key, hash uint64) (*Series, ID) {
	mask := uint64(len(h.table) - 1)
	for i := hash >> 32; ; i++ {
		slot := h.table[i&mask]
		if slot == 0 {
			return nil, 0
		}
		if slot>>32 == hash>>32 {
			if s := h.Series(ID(slot) - 1); bytes.Equal(s.key, key) {
				return s, ID(slot) - 1
			}
		}
	}
}

// Create adds a series that the head lacks.
func (h *Head) Create(key series.Key, hash uint64) (*Series, ID) {
	id := ID(h.count)
	if id%pageSeries == 0 {
		h.pages = append(h.pages, make([]Series, pageSeries))
	}
	if h.count++; h.count > len(h.table)*2/3 {
		old := h.table
		h.table = make([]uint64, 2*len(old))
		for _, slot := range old {
			if slot != 0 {
				h.enter(slot)
			}
		}
	}
	h.enter(hash>>32<<32 | uint64(id+1))
	s := h.Series(id)
	s.key = h.keep(key)
	h.created = append(h.created, s)
	h.grown += seriesBytes + int64(cap(s.key))
	return s, id
}

func (h *Head) enter(slot uint64) {
	mask, i := uint64(len(h.table)-1), slot>>32
	for h.table[i&mask] != 0 {
		i++
	}
	h.table[i&mask] = slot
}

// keep copies a key. Short ones share blocks, which spares the collector.
func (h *Head) keep(key series.Key) series.Key {
	const blockBytes = 16 << 10
	if len(key) > blockBytes/16 || h.count < pageSeries {
		return bytes.Clone(key)
	}
	if len(h.keys) < len(key) {
		h.keys = make([]byte, blockBytes)
	}
	n := copy(h.keys, key)
	kept := h.keys[:n:n]
	h.keys = h.keys[n:]
	return kept
}

// Insert adds a run to a series, where it replaces samples of the same time.
// The run must be one that decodes. Its summary needs the sums only if it is encoded.
func (h *Head) Insert(s *Series, run batch.Run, summary *chunk.Summary) error {
	s.mu.Lock()
	before := s.bytes()
	err := h.packer.insert(s, run, summary)
	h.grown += s.bytes() - before
	s.mu.Unlock()
	return err
}

// Publish ends a round of insertions. They lay from minTime to maxTime, and
// changed the digests by delta. New series appear to cursors after Sort.
func (h *Head) Publish(delta *digest.Timeline, minTime, maxTime int64) {
	h.order.enqueue(h.created)
	h.mu.Lock()
	defer h.mu.Unlock()
	before := h.timeline.Bytes()
	h.timeline.Merge(delta)
	h.minTime, h.maxTime, h.published = min(h.minTime, minTime), max(h.maxTime, maxTime), h.count
	h.bytes.Add(h.grown + h.timeline.Bytes() - before)
	h.created, h.grown = h.created[:0], 0
}

// Sort enters all published series in the order of keys. It is apart from
// Publish because it is slow, and need not hold up the next writer.
func (h *Head) Sort() { h.order.catchUp() }

// Bytes returns the memory that the head holds.
func (h *Head) Bytes() int64 { return h.bytes.Load() }

// Len returns the number of series.
func (h *Head) Len() int {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.published
}

// MinTime returns the time of the oldest sample, or math.MaxInt64.
func (h *Head) MinTime() int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.minTime
}

// Overlaps reports whether the head may hold samples from start to end.
func (h *Head) Overlaps(start, end int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.minTime <= end && start <= h.maxTime
}

// AppendCells implements digest.Source.
func (h *Head) AppendCells(dst []digest.Cell, width, start, end int64) ([]digest.Cell, error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.timeline.AppendCells(dst, width, start, end)
}
