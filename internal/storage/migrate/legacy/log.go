package legacy

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
)

const (
	markBytes      = 8 + disk.ChecksumBytes // the length that is known to be synced
	frameBytes     = 4 + disk.ChecksumBytes // before each record
	maxRecordBytes = 16 << 20
)

// A change begins with the uvarint of its series' number and these flags.
const (
	flagNew    = 1 << iota // the series' key follows
	flagRetire             // the samples were replaced, and only served to correct a digest
	flagBits   = iota
)

var errMalformed = errors.New("malformed change")

// A logReader yields a log's samples in the order in which they were stored.
type logReader struct {
	take    func(series.Key, chunk.Samples) error
	keys    *keyWindow
	decoder chunk.Decoder
	plain   chunk.Samples
}

// readLog calls take for each run of samples whose series is in the window. take may keep the key, and not the samples.
func readLog(fs vfs.FS, path string, keys *keyWindow, take func(series.Key, chunk.Samples) error) error {
	file, err := disk.Open(fs, path)
	if err != nil {
		return err
	}
	defer file.Close()
	in := bufio.NewReaderSize(file, 64<<10)
	read := func(buf []byte, size int64) ([]byte, error) {
		buf = disk.Resize(buf, int(size))
		_, err := io.ReadFull(in, buf)
		return buf, disk.ReadError(path, err)
	}
	header, err := read(nil, markBytes)
	if err != nil {
		return err
	}
	mark, intact := disk.Unseal(header)
	if !intact {
		return disk.Corrupt(path, "wrong checksum in the header")
	}

	r, at := logReader{take: take, keys: keys}, int64(markBytes)
	var frame, record []byte
	for file.Size-at > frameBytes {
		if frame, err = read(frame, frameBytes); err != nil {
			return err
		}
		size := int64(le.Uint32(frame))
		if size == 0 || size > min(file.Size-at-frameBytes, maxRecordBytes) {
			break
		}
		if record, err = read(record, size); err != nil {
			return err
		}
		if disk.Checksum(record)^uint32(at) != le.Uint32(frame[4:]) {
			break
		}
		if err := r.replay(record); errors.Is(err, errMalformed) || errors.Is(err, chunk.ErrMalformed) {
			return disk.Corrupt(path, "the record at %d: %v", at, err)
		} else if err != nil {
			return err
		}
		at += frameBytes + size
	}
	// A bad record beyond the mark is the torn end of a write that was never acknowledged.
	if synced := int64(le.Uint64(mark)); at < synced {
		return disk.Corrupt(path, "only %d of its %d bytes are intact", at, synced)
	}
	return nil
}

func (r *logReader) replay(record []byte) error {
	for len(record) > 0 {
		header, n := binary.Uvarint(record)
		if n <= 0 {
			return errMalformed
		}
		record = record[n:]
		if header&flagNew != 0 {
			size, n := binary.Uvarint(record)
			if n <= 0 || size > uint64(len(record)-n) {
				return errMalformed
			}
			r.keys.add(record[n : n+int(size)])
			record = record[n+int(size):]
		}
		samples, rest, err := r.cutRun(record)
		if err != nil {
			return err
		}
		record = rest
		number := header >> flagBits
		if number >= r.keys.count {
			return errMalformed
		}
		if key, ok := r.keys.get(number); ok && header&flagRetire == 0 {
			if err := r.take(key, samples); err != nil {
				return err
			}
		}
	}
	return nil
}

// cutRun decodes the run at the start of src. It begins with the uvarint 2×size+1 if a chunk
// follows, and with 2×size if each sample is a varint difference in time and 8 bytes.
func (r *logReader) cutRun(src []byte) (_ chunk.Samples, rest []byte, _ error) {
	header, n := binary.Uvarint(src)
	if n <= 0 || header>>1 > uint64(len(src)-n) {
		return chunk.Samples{}, nil, errMalformed
	}
	end := n + int(header>>1)
	data, rest := src[n:end], src[end:]
	if header&1 == 1 {
		samples, err := r.decoder.Decode(data)
		return samples, rest, err
	}
	r.plain.Reset()
	for t := int64(0); len(data) > 0; {
		delta, n := binary.Varint(data)
		if n <= 0 || len(data) < n+8 {
			return chunk.Samples{}, nil, errMalformed
		}
		t += delta
		r.plain.Append(t, math.Float64frombits(le.Uint64(data[n:])))
		data = data[n+8:]
	}
	return r.plain, rest, nil
}
