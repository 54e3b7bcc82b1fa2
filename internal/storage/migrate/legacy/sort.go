package legacy

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

// What a sorter holds for each run and each sample, with room for its slices to grow.
const (
	runBytes    = 64
	sampleBytes = 40
)

// A sorter turns logs into files of sorted pieces. A log's samples may not fit in
// memory once they are decoded, so it writes a file whenever its memory is full.
type sorter struct {
	fs     vfs.FS
	dir    string
	memory int64
	// isDry has it count its bytes, and write no file.
	isDry bool
	paths []string
	bytes int64

	runs    []sampleRun
	samples []sample // in the order of the logs
}

// A sampleRun is some consecutive samples of a sorter.
type sampleRun struct {
	key        series.Key
	start, end int
}

type sample struct {
	time  int64
	value float64
}

func (s *Store) sortLogs(dir string, memory int64) (paths []string, _ error) {
	if err := disk.MakeDir(s.fs, dir); err != nil {
		return nil, err
	}
	sorter := sorter{fs: s.fs, dir: dir, memory: memory, paths: []string{}}
	if err := s.feed(&sorter); err != nil {
		return nil, err
	}
	return sorter.paths, nil
}

// SortedBytes returns the disk space that Layers takes with so much memory. Each file repeats the keys of its series,
// so no factor gives that: a log of 100,000 series took from 0.6 to 8.5 times its size. This sorts the logs to find out.
func (s *Store) SortedBytes(memory int64) (int64, error) {
	sorter := sorter{fs: s.fs, memory: memory, isDry: true}
	err := s.feed(&sorter)
	return sorter.bytes, err
}

func (s *Store) feed(sorter *sorter) error {
	for _, number := range s.manifest.Logs {
		if err := sorter.addLog(s.path(number, "log")); err != nil {
			return err
		}
	}
	return sorter.flush()
}

// addLog reads a log once for each window of its keys, since the node that wrote it may have had more memory.
func (s *sorter) addLog(path string) error {
	for first := uint64(0); ; {
		keys := &keyWindow{first: first, room: 2 * s.memory}
		if err := readLog(s.fs, path, keys, s.add); err != nil {
			return err
		}
		if first = keys.end(); first >= keys.count {
			return nil
		}
		if err := s.flush(); err != nil { // which frees the keys
			return err
		}
	}
}

func (s *sorter) add(key series.Key, samples chunk.Samples) error {
	s.runs = append(s.runs, sampleRun{key, len(s.samples), len(s.samples) + samples.Len()})
	for i, t := range samples.Times {
		s.samples = append(s.samples, sample{t, samples.Values[i]})
	}
	if int64(len(s.runs)*runBytes+len(s.samples)*sampleBytes) < s.memory {
		return nil
	}
	return s.flush()
}

// flush writes the next file.
func (s *sorter) flush() error {
	if len(s.runs) == 0 || s.isDry {
		return s.drain(io.Discard)
	}
	path := s.fs.PathJoin(s.dir, fmt.Sprint(len(s.paths)))
	file, err := disk.Create(s.fs, path)
	if err != nil {
		return err
	}
	s.paths = append(s.paths, path)
	// Without the sync, the dirty pages of many small files would add up.
	return disk.WriteError(errors.Join(s.drain(file), file.SyncData(), file.Close()))
}

// drain writes what s holds. Each piece follows its uint32 size, and is sealed with a checksum.
func (s *sorter) drain(to io.Writer) error {
	out := bufio.NewWriterSize(to, 64<<10)
	var encoder chunk.Encoder
	var encoded, record []byte
	s.eachSeries(func(key series.Key, samples chunk.Samples) {
		for samples.Len() > 0 {
			var piece chunk.Samples
			piece, samples = samples.Cut()
			encoded = encoder.Append(encoded[:0], piece)
			record = disk.Seal(stream.AppendPiece(record[:0], key, piece.Summarize(), encoded))
			size := le.AppendUint32(out.AvailableBuffer(), uint32(len(record)))
			s.bytes += int64(len(size) + len(record))
			// Flush reports any error.
			_, _ = out.Write(size)
			_, _ = out.Write(record)
		}
	})
	clear(s.runs)
	s.runs, s.samples = s.runs[:0], s.samples[:0]
	return out.Flush()
}

// eachSeries yields the series in order. Of several values for one time, the last wins.
func (s *sorter) eachSeries(yield func(series.Key, chunk.Samples)) {
	slices.SortFunc(s.runs, func(a, b sampleRun) int { return cmp.Or(bytes.Compare(a.key, b.key), a.start-b.start) })
	var all []sample
	var kept chunk.Samples
	for i, r := range s.runs {
		all = append(all, s.samples[r.start:r.end]...)
		if i+1 < len(s.runs) && bytes.Equal(s.runs[i+1].key, r.key) {
			continue
		}
		slices.SortStableFunc(all, func(a, b sample) int { return cmp.Compare(a.time, b.time) })
		kept.Reset()
		for j, next := range all {
			if j+1 == len(all) || all[j+1].time != next.time {
				kept.Append(next.time, next.value)
			}
		}
		yield(r.key, kept)
		all = all[:0]
	}
}

// A sortedFile reads what sorter.flush wrote.
type sortedFile struct {
	file   *disk.File
	in     *bufio.Reader
	record []byte
}

func openSorted(fs vfs.FS, path string) (*sortedFile, error) {
	file, err := disk.Open(fs, path)
	if err != nil {
		return nil, err
	}
	return &sortedFile{file: file, in: bufio.NewReaderSize(file, readAheadBytes)}, nil
}

func (f *sortedFile) Next() (stream.Record, error) {
	var size [4]byte
	if _, err := io.ReadFull(f.in, size[:]); err != nil {
		return nil, err
	}
	f.record = disk.Resize(f.record, min(int(le.Uint32(size[:])), stream.MaxRecordBytes+disk.ChecksumBytes))
	if _, err := io.ReadFull(f.in, f.record); err != nil {
		return nil, disk.ReadError(f.file.Path, err)
	}
	record, intact := disk.Unseal(f.record)
	if !intact {
		return nil, disk.Corrupt(f.file.Path, "wrong checksum")
	}
	return record, nil
}

func (f *sortedFile) Close() { _ = f.file.Close() } // it was only read
