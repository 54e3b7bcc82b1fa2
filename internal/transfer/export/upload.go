package export

import (
	"cmp"
	"hash"
	"hash/crc32"
	"io"
	"path"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/parquet"
	"kestrelgrid.example/sluice/internal/format/table"
)

// A parquetUpload sends one Parquet file to a store, from a client or from a server.
type parquetUpload struct {
	file  *parquet.Writer
	parts *s3.Writer
	crc   hash.Hash32
}

func newParquetUpload(parts *s3.Writer, columns table.Columns) *parquetUpload {
	crc := crc32.New(crc32.MakeTable(crc32.Castagnoli))
	return &parquetUpload{parquet.NewWriter(io.MultiWriter(crc, parts), columns), parts, crc}
}

// finish waits until all parts are stored. The file that it returns has no name.
func (u *parquetUpload) finish() (table.File, []s3.Part, error) {
	if err := u.file.Finish(); err != nil {
		return table.File{}, nil, err
	}
	parts, err := u.parts.Finish()
	return table.File{Bytes: u.file.Size(), Rows: u.file.Rows(), CRC32C: u.crc.Sum32()}, parts, err
}

// withFile returns s with one more file of a folder in a bucket.
func (s stored) withFile(upload s3.Upload, file table.File, parts []s3.Part) stored {
	file.Name, upload.Parts = path.Base(upload.Key), parts
	return stored{Parts: append(slices.Clip(s.Parts), file), Uploads: append(slices.Clip(s.Uploads), upload)}
}

// A partsSink writes a lane's Parquet files to a bucket, each as an upload of its own.
type partsSink struct {
	destination *bucketDestination
	lane, next  int
	stored      stored // belongs to persist
	marked      time.Time

	upload s3.Upload
	open   *parquetUpload // nil between files
}

func (s *partsSink) begin() (err error) {
	if s.open != nil {
		return nil
	}
	b := s.destination
	if s.upload, err = b.begin(b.partKey(s.lane, s.next)); err != nil {
		return err
	}
	parts := s3.NewWriter(b.ctx, b.bucket.Link(), b.bucket.Signer(s.upload), b.buffers, 1)
	s.open, s.next = newParquetUpload(parts, b.format.columns), s.next+1
	return nil
}

func (s *partsSink) write(block []byte) error {
	if err := s.begin(); err != nil {
		return err
	}
	return s.open.file.Add(block)
}

func (s *partsSink) due(bool) bool {
	interval := cmp.Or(s.destination.job.partInterval, defaultPartInterval)
	return s.open != nil && s.open.file.Full() || time.Since(s.marked) >= interval
}

func (s *partsSink) mark() func() (stored, error) {
	open, upload := s.open, s.upload
	s.open, s.marked = nil, time.Now()
	return func() (stored, error) {
		if open == nil {
			return s.stored, nil
		}
		defer open.parts.Discard()
		file, parts, err := open.finish()
		s.stored = s.stored.withFile(upload, file, parts)
		return s.stored, err
	}
}

func (s *partsSink) close() {
	if s.open != nil {
		s.open.parts.Discard()
	}
}

// A run that goes on with an upload must not use a part's number that its predecessor may yet send.
// That one waits for its last checkpoint every partsPerMark parts, so it is at most twice that ahead of it.
const (
	partsPerMark = 8
	skippedParts = 4 * partsPerMark
)

// An objectSink writes a single file to a bucket, as one upload that a later run can go on with.
type objectSink struct {
	parts   *s3.Writer
	written stored // but for the parts and the tail

	marked     time.Time
	markedPart int32
}

func (b *bucketDestination) openObjectSink(was stored) (*objectSink, error) {
	unsent := was.Tail
	if was.Uploads == nil {
		upload, err := b.begin(b.at.Key)
		if err != nil {
			return nil, err
		}
		unsent = b.format.header
		was = stored{Bytes: int64(len(unsent)), CRC: updateCRC(0, unsent), Uploads: []s3.Upload{upload}, NextPart: 1}
	}
	parts := s3.NewWriter(b.ctx, b.bucket.Link(), b.bucket.Signer(was.Uploads[0]), b.buffers, was.NextPart)
	s := &objectSink{parts: parts, written: was, marked: time.Now(), markedPart: was.NextPart}
	if _, err := parts.Write(unsent); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *objectSink) write(block []byte) error {
	s.written.Bytes, s.written.CRC = s.written.Bytes+int64(len(block)), updateCRC(s.written.CRC, block)
	_, err := s.parts.Write(block)
	return err
}

// due waits until the bytes that are not sent make a part, or they would have to lie in the checkpoint.
func (s *objectSink) due(busy bool) bool {
	sent := s.parts.Next() - s.markedPart
	wanted := sent >= partsPerMark/2 || !busy && time.Since(s.marked) >= time.Second
	return sent >= partsPerMark || wanted && s.parts.HalfFull()
}

func (s *objectSink) mark() func() (stored, error) {
	tail, sent := s.parts.Mark()
	s.marked, s.markedPart = time.Now(), s.parts.Next()
	now := s.written
	now.Tail, now.NextPart = tail, s.markedPart
	return func() (stored, error) {
		parts, err := sent()
		return now.withParts(parts), err
	}
}

func (s *objectSink) finish(footer []byte) (stored, error) {
	if err := s.write(footer); err != nil {
		return stored{}, err
	}
	parts, err := s.parts.Finish()
	return s.written.withParts(parts), err
}

func (s *objectSink) close() { s.parts.Discard() }

// withParts returns s with more parts in its one upload.
func (s stored) withParts(parts []s3.Part) stored {
	upload := s.Uploads[0]
	upload.Parts = slices.Concat(upload.Parts, parts)
	s.Uploads = []s3.Upload{upload}
	return s
}
