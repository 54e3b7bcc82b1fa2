package table

import (
	"bufio"
	"cmp"
	"container/heap"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/parquet-go/bitpack/unsafecast"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// A record is ordered by its first two words.
type record [3]uint64

const recordBytes = 24

func (r record) compare(other record) int {
	if r[0] != other[0] {
		return cmp.Compare(r[0], other[0])
	}
	return cmp.Compare(r[1], other[1])
}

func (r record) hash() uint64 { return series.Mix(r[0] ^ series.Mix(r[1]^series.Mix(r[2]))) }

// A sorter sorts more records than fit in memory: it writes sorted runs to a file, and merges them.
type sorter struct {
	fs     vfs.FS
	path   string
	memory int64

	records []record
	file    vfs.File
	runs    []int64 // the size of each
	sum     uint64  // of the hashes of the records in the file
}

func (s *sorter) add(r record) error {
	if len(s.records) == cap(s.records) {
		room := min(max(4*len(s.records), 64), int(s.memory/recordBytes)+1)
		s.records = append(make([]record, 0, room), s.records...)
	}
	s.records = append(s.records, r)
	if int64(len(s.records))*recordBytes < s.memory {
		return nil
	}
	return s.spill()
}

// sortRecords deals records into 256 buckets, in place, by the top byte of their range of first words.
// Those are hashes or dense numbers, so two rounds leave only a few in each bucket. That takes a
// third of the time of comparing.
func sortRecords(records []record) {
	low, high := uint64(math.MaxUint64), uint64(0)
	for _, r := range records {
		low, high = min(low, r[0]), max(high, r[0])
	}
	if len(records) < 32 || low == high {
		slices.SortFunc(records, record.compare)
		return
	}
	shift := max(bits.Len64(high-low)-8, 0)
	bucket := func(r record) uint8 { return uint8((r[0] - low) >> shift) }
	var next, ends [256]int
	for _, r := range records {
		ends[bucket(r)]++
	}
	for b := 1; b < len(ends); b++ {
		next[b] = ends[b-1]
		ends[b] += ends[b-1]
	}
	start := 0
	for b, end := range ends {
		for next[b] < end {
			to := bucket(records[next[b]])
			records[next[b]], records[next[to]] = records[next[to]], records[next[b]]
			next[to]++
		}
		if end-start > 1 {
			sortRecords(records[start:end])
		}
		start = end
	}
}

func (s *sorter) spill() error {
	if s.file == nil {
		file, err := disk.Create(s.fs, s.path)
		if err != nil {
			return err
		}
		s.file = file
	}
	sortRecords(s.records)
	for _, r := range s.records {
		s.sum += r.hash()
	}
	s.runs = append(s.runs, int64(len(s.records))*recordBytes)
	_, err := s.file.Write(unsafecast.Slice[byte](s.records))
	s.records = s.records[:0]
	return disk.WriteError(err)
}

// drain visits all records in order.
func (s *sorter) drain(visit func(record)) error {
	if s.file == nil {
		sortRecords(s.records)
		for _, r := range s.records {
			visit(r)
		}
		return nil
	}
	if err := s.spill(); err != nil {
		return err
	}
	s.records = nil
	runs, err := s.openRuns()
	for err == nil && len(runs) > 0 {
		least := runs[0]
		visit(least.head[0])
		s.sum -= least.head[0].hash()
		if err = least.next(); errors.Is(err, io.EOF) {
			heap.Pop(&runs)
			err = nil
		} else {
			heap.Fix(&runs, 0)
		}
	}
	if err == nil && s.sum != 0 {
		return fmt.Errorf("%s did not read back as it was written", s.path)
	}
	return err
}

func (s *sorter) openRuns() (runs runHeap, _ error) {
	var offset int64
	for _, size := range s.runs {
		section := io.NewSectionReader(s.file, offset, size)
		offset += size
		r := &sortedRun{src: bufio.NewReaderSize(section, max(int(s.memory)/len(s.runs), 256))}
		if size == 0 {
			continue
		}
		if err := r.next(); err != nil {
			return nil, err
		}
		runs = append(runs, r)
	}
	heap.Init(&runs)
	return runs, nil
}

func (s *sorter) close() {
	if s.file != nil {
		_, _ = s.file.Close(), s.fs.Remove(s.path) // what is left goes at the next start
		s.file = nil
	}
}

type sortedRun struct {
	src  *bufio.Reader
	head [1]record
}

func (r *sortedRun) next() error {
	_, err := io.ReadFull(r.src, unsafecast.Slice[byte](r.head[:]))
	return err
}

type runHeap []*sortedRun

func (h runHeap) Len() int           { return len(h) }
func (h runHeap) Less(i, j int) bool { return h[i].head[0].compare(h[j].head[0]) < 0 }
func (h runHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *runHeap) Push(r any)        { *h = append(*h, r.(*sortedRun)) }

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
