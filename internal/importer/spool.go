package importer

import (
	"bytes"
	"cmp"
	"io"
	"os"
	"slices"

	"kestrelgrid.example/sluice/internal/importer/mapping"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A spool sorts any number of samples by series, time and arrival, in bounded memory.
// It gathers them until a limit is reached, and writes them to a temporary file as
// a sorted run. A small input never reaches the disk.
type spool struct {
	maxSamples, maxKeyBytes int

	samples  []mapping.Sample // whose Series is an index into keys
	sorted   []mapping.Sample
	keys     []string
	indexOf  map[string]int32
	keyBytes int
	indices  []int32 // of the keys being added

	file *os.File // nil before the first run is spilled
	size int64
	runs []*io.SectionReader
}

func newSpool() *spool {
	return &spool{maxSamples: 1 << 20, maxKeyBytes: 16 << 20, indexOf: make(map[string]int32)}
}

// add takes samples whose Series is an index into keys, and adds origin to their Line.
func (s *spool) add(keys []series.Key, samples []mapping.Sample, origin int64) error {
	if len(s.samples) > 0 && (len(s.samples)+len(samples) > s.maxSamples || s.keyBytes > s.maxKeyBytes) {
		if err := s.spill(); err != nil {
			return tempFileError(err)
		}
	}
	s.indices = s.indices[:0]
	for _, key := range keys {
		index, ok := s.indexOf[string(key)]
		if !ok {
			const entryBytes = 64 // of the map and the list
			index = int32(len(s.keys))
			s.keys = append(s.keys, string(key))
			s.indexOf[s.keys[index]] = index
			s.keyBytes += len(key) + entryBytes
		}
		s.indices = append(s.indices, index)
	}
	if len(s.samples)+len(samples) > cap(s.samples) && len(s.samples) > 0 { // grow once, and leave no garbage
		s.samples = slices.Grow(s.samples, max(s.maxSamples-len(s.samples), 0))
	}
	for _, sample := range samples {
		sample.Series = s.indices[sample.Series]
		sample.Line += origin
		s.samples = append(s.samples, sample)
	}
	return nil
}

func (s *spool) spill() (err error) {
	if s.file == nil {
		if s.file, err = newTempFile(); err != nil {
			return err
		}
	}
	size, err := s.writeRun(s.file)
	s.runs = append(s.runs, io.NewSectionReader(s.file, s.size, size))
	s.size += size
	return err
}

// endInput keeps the last run in memory.
func (s *spool) endInput() error {
	var run bytes.Buffer
	size, err := s.writeRun(&run)
	s.runs = append(s.runs, io.NewSectionReader(bytes.NewReader(run.Bytes()), 0, size))
	s.samples, s.sorted, s.keys, s.indexOf = nil, nil, nil, nil
	return err
}

// writeRun writes and forgets what has been gathered. It sorts by counting, which
// keeps each series in the order of arrival, and that is mostly the order of time.
func (s *spool) writeRun(to io.Writer) (size int64, err error) {
	byKey := make([]int32, len(s.keys))
	for i := range byKey {
		byKey[i] = int32(i)
	}
	slices.SortFunc(byKey, func(a, b int32) int { return cmp.Compare(s.keys[a], s.keys[b]) })
	next := make([]int, len(s.keys)) // first each series' count, and then its next place in sorted
	for _, sample := range s.samples {
		next[sample.Series]++
	}
	place := 0
	for _, index := range byKey {
		next[index], place = place, place+next[index]
	}
	s.sorted = slices.Grow(s.sorted[:0], cap(s.samples))[:len(s.samples)]
	for _, sample := range s.samples {
		s.sorted[next[sample.Series]] = sample
		next[sample.Series]++
	}

	run, start := runWriter{to: to}, 0
	for _, index := range byKey {
		samples := s.sorted[start:next[index]]
		start = next[index]
		if !slices.IsSortedFunc(samples, compareSamples) {
			slices.SortFunc(samples, compareSamples)
		}
		run.add(s.keys[index], samples)
	}
	s.samples, s.keys, s.keyBytes = s.samples[:0], s.keys[:0], 0
	clear(s.indexOf)
	return run.finish()
}

func compareSamples(a, b mapping.Sample) int {
	if a.Time != b.Time {
		return cmp.Compare(a.Time, b.Time)
	}
	return cmp.Compare(a.Line, b.Line)
}

func (s *spool) close() {
	if s.file != nil {
		s.file.Close()
	}
}
