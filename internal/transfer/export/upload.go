package export

import (
	"cmp"
	"path"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/base/s3"
	"kestrelgrid.example/sluice/internal/format/table"
	"kestrelgrid.example/sluice/internal/transfer/encode"
	"kestrelgrid.example/sluice/internal/transfer/export/bucket"
)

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
	open   *encode.ParquetUpload // nil between files
}

func (s *partsSink) begin() (err error) {
	if s.open != nil {
		return nil
	}
	b := s.destination
	if s.upload, err = b.begin(b.partKey(s.lane, s.next)); err != nil {
		return err
	}
	link := b.store.Link()
	link.Trailers = b.store.ChecksTrailers(b.ctx, s.upload.Key)
	parts := s3.NewWriter(b.ctx, link, b.store.Signer(s.upload), b.buffers, 1)
	s.open, s.next = encode.NewParquetUpload(parts, b.format.columns, b.job.Layout), s.next+1
	s.open.File.Computed = b.format.computed
	return nil
}

func (s *partsSink) write(block []byte) error {
	if err := s.begin(); err != nil {
		return err
	}
	return s.open.File.Add(block)
}

func (s *partsSink) due(bool) bool {
	interval := cmp.Or(s.destination.job.partInterval, defaultPartInterval)
	return s.open != nil && s.open.File.Full() || time.Since(s.marked) >= interval
}

func (s *partsSink) mark() func() (stored, error) {
	open, upload := s.open, s.upload
	s.open, s.marked = nil, time.Now()
	return func() (stored, error) {
		if open == nil {
			return s.stored, nil
		}
		defer open.Discard()
		file, parts, err := open.Finish()
		s.stored = s.stored.withFile(upload, file, parts)
		return s.stored, err
	}
}

func (s *partsSink) close() {
	if s.open != nil {
		s.open.Discard()
	}
}

// A run that goes on with an upload must not use a part's number that its predecessor may yet send. So a run sends
// only parts below a limit that its record names. It marks at least once a stride of parts, and first waits for its
// last checkpoint. The stride at most doubles at a mark, so three strides of room, and spareParts for the blocks that
// overshoot, seldom make it wait for a higher limit.
const firstStride, spareParts = 4, 32

// partLimit returns the first part's number that the run which has saved c may not use.
func (c *checkpoint) partLimit() int32 {
	s := c.Lanes[0].Stored
	return max(c.PartLimit, s.NextPart+3*s.Stride+spareParts)
}

// skipParts is for a run that goes on from c.
func (c *checkpoint) skipParts() {
	s := &c.Lanes[0].Stored
	s.NextPart, s.Stride = c.partLimit(), 0
}

// reserveParts raises the run's limit above last. It fails if another run has taken over.
func (r *exportRun) reserveParts(last int32) error {
	r.saving <- struct{}{}
	defer func() { <-r.saving }()
	r.checkpoint.PartLimit = max(r.checkpoint.PartLimit, last+spareParts)
	return r.bucket.saveNow(&r.checkpoint)
}

// An objectSink writes a single file to a bucket, as one upload that a later run can go on with.
type objectSink struct {
	destination *bucketDestination
	parts       *s3.Writer
	written     stored // but for the parts and the tail

	marked     time.Time
	markedPart int32
	endedPart  bool // the last write has filled a part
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
	parts := s3.NewWriter(b.ctx, b.store.Link(), b.store.Signer(was.Uploads[0]), b.buffers, was.NextPart)
	s := &objectSink{destination: b, parts: parts, written: was, marked: time.Now(), markedPart: was.NextPart}
	if err := s.send(unsent); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *objectSink) write(block []byte) error {
	s.written.Bytes, s.written.CRC = s.written.Bytes+int64(len(block)), updateCRC(s.written.CRC, block)
	filling := s.parts.Next()
	err := s.send(block)
	s.endedPart = s.parts.Next() != filling
	return err
}

func (s *objectSink) send(block []byte) error {
	b := s.destination
	if last := s.parts.Next() + int32(len(block)/b.buffers.PartBytes()) + 1; last >= b.partLimit.Load() {
		if err := b.reserveParts(last); err != nil {
			return err
		}
	}
	_, err := s.parts.Write(block)
	return err
}

// due waits for the end of a part, since the bytes that are not sent have to lie in the checkpoint.
func (s *objectSink) due(busy bool) bool {
	return s.hasGoneAStride() || !busy && s.endedPart && time.Since(s.marked) >= bucket.SaveInterval
}

func (s *objectSink) hasGoneAStride() bool {
	return s.parts.Next()-s.markedPart >= max(s.written.Stride, firstStride)
}

func (s *objectSink) mark() func() (stored, error) {
	if s.hasGoneAStride() && time.Since(s.marked) < bucket.SaveInterval { // it grows until the time comes first
		s.written.Stride = max(2*s.written.Stride, firstStride)
	}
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
