package head

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"
	"sync"
	"unsafe"

	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// A Series is encoded fragments in time order, and after them a short tail of plain
// samples. It fills one cache line.
type Series struct {
	key series.Key

	mu     sync.Mutex // the writer needs it only to change what follows
	tail   []sample
	folded *folded // nil until there is a fragment
}

type sample struct {
	time  int64
	value float64
}

type folded struct {
	fragments []fragment
	bytes     int64 // of their chunks
}

type fragment struct {
	chunk.Summary
	encoded []byte // never changed
}

// maxTail is the length at which a tail is encoded. Every scan encodes the tail anew.
const maxTail = 64

// MaxTime returns the time of the newest sample. It is for the writer.
func (s *Series) MaxTime() int64 {
	if n := len(s.tail); n > 0 {
		return s.tail[n-1].time
	}
	return s.foldedUntil()
}

func (s *Series) foldedUntil() int64 {
	if s.folded == nil || len(s.folded.fragments) == 0 {
		return math.MinInt64
	}
	return s.folded.fragments[len(s.folded.fragments)-1].MaxTime
}

func (s *Series) bytes() int64 {
	n := int64(cap(s.tail)) * int64(unsafe.Sizeof(sample{}))
	if f := s.folded; f != nil {
		n += int64(unsafe.Sizeof(*f)) + int64(cap(f.fragments))*int64(unsafe.Sizeof(fragment{})) + f.bytes
	}
	return n
}

// searchTail returns the index of the first sample at t or later.
func (s *Series) searchTail(t int64) (int, bool) {
	return slices.BinarySearchFunc(s.tail, t, func(s sample, t int64) int { return cmp.Compare(s.time, t) })
}

// search returns the index of the first fragment that ends at t or later.
func (f *folded) search(t int64) int {
	return sort.Search(len(f.fragments), func(i int) bool { return f.fragments[i].MaxTime >= t })
}

// replace puts a copy of a chunk in the place of fragments i up to j.
func (f *folded) replace(i, j int, summary chunk.Summary, encoded []byte) {
	for _, old := range f.fragments[i:j] {
		f.bytes -= int64(cap(old.encoded))
	}
	encoded = bytes.Clone(encoded)
	f.bytes += int64(cap(encoded))
	f.fragments = slices.Replace(f.fragments, i, j, fragment{summary, encoded})
}

// A packer is the writer's scratch memory for turning samples into fragments.
type packer struct {
	runs                batch.Decoder
	codec               piece.Codec
	tail, merged, spare chunk.Samples
	encoded             []byte
}

func (w *packer) insert(s *Series, run batch.Run, summary *chunk.Summary) error {
	if t, v, ok := run.Single(); ok && t > s.MaxTime() && len(s.tail) < maxTail-1 {
		s.tail = append(withRoom(s.tail), sample{t, v})
		return nil
	}
	if run.Encoded || summary.MinTime <= s.foldedUntil() {
		return w.insertFragment(s, run, *summary)
	}
	samples, err := w.runs.Decode(run)
	if err != nil {
		return err
	}
	for i, t := range samples.Times {
		if next := (sample{t, samples.Values[i]}); t > s.MaxTime() {
			s.tail = append(withRoom(s.tail), next)
		} else if at, found := s.searchTail(t); found {
			s.tail[at] = next
		} else {
			s.tail = slices.Insert(s.tail, at, next)
		}
	}
	if len(s.tail) < maxTail {
		return nil
	}
	return w.foldTail(s)
}

// withRoom grows a full tail. All series of a head tend to outgrow theirs in the
// same minute, so the steps are few (1, 4, 16, 40, 64) to leave the collector less.
func withRoom(tail []sample) []sample {
	if n := len(tail); n == cap(tail) {
		return append(make([]sample, 0, n+min(max(3*n, 1), 24)), tail...)
	}
	return tail
}

func (w *packer) insertFragment(s *Series, run batch.Run, summary chunk.Summary) error {
	if err := w.foldTail(s); err != nil {
		return err
	}
	f := s.folded
	if i := f.search(summary.MinTime); run.Encoded && f.joinFrom(i, summary.MinTime, summary.Count) == i &&
		(i == len(f.fragments) || f.fragments[i].MinTime > summary.MaxTime) {
		f.replace(i, i, summary, run.Data)
		return nil
	}
	samples, err := w.runs.Decode(run)
	if err != nil {
		return err
	}
	return w.fold(f, samples)
}

func (w *packer) foldTail(s *Series) error {
	if s.folded == nil {
		s.folded = new(folded)
	}
	w.tail.Reset()
	for _, sample := range s.tail {
		w.tail.Append(sample.time, sample.value)
	}
	s.tail = s.tail[:0]
	return w.fold(s.folded, w.tail)
}

// joinFrom returns the first of the fragments before i that count samples, from
// time t on, should be joined to. Joining only to what is no larger keeps the
// fragments of a chunk few, and encodes each sample only a few times.
func (f *folded) joinFrom(i int, t int64, count int) int {
	for ; i > 0; i-- {
		before := &f.fragments[i-1]
		if before.Count > count || before.Count+count > chunk.MaxSamples || before.MinTime < chunk.WindowStart(t) {
			break
		}
		count += before.Count
	}
	return i
}

// fold decodes only the fragments that samples fall into or are joined to.
func (w *packer) fold(f *folded, samples chunk.Samples) error {
	for samples.Len() > 0 {
		part, _ := samples.Cut()
		t := part.Times[0]
		from := f.search(t)
		to := from
		if from < len(f.fragments) && f.fragments[from].MinTime <= t {
			part, to = part.Between(t, f.fragments[from].MaxTime), from+1
		} else {
			if from < len(f.fragments) {
				part = part.Between(t, f.fragments[from].MinTime-1)
			}
			from = f.joinFrom(from, t, part.Len())
		}
		w.merged.Reset()
		for _, old := range f.fragments[from:to] {
			held, err := w.codec.Decode(old.encoded)
			if err != nil {
				return err
			}
			piece.Overlay(&w.merged, &w.spare, held)
		}
		piece.Overlay(&w.merged, &w.spare, part)
		for rest := w.merged; rest.Len() > 0; from, to = from+1, from+1 {
			var first chunk.Samples
			first, rest = rest.Cut()
			w.encoded = w.codec.Append(w.encoded[:0], first)
			f.replace(from, to, first.Summarize(), w.encoded)
		}
		samples = samples.Slice(part.Len(), samples.Len())
	}
	return nil
}
