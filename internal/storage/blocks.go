package storage

import (
	"errors"
	"io"
	"time"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/stream"
)

const (
	// maxBlockDelay is how long a digest waits for others to share its Blocks record. A piece waits as long for its frame.
	maxBlockDelay = 80 * time.Millisecond
	// digestBatchBytes is how many digests are made at once, before they are hashed.
	digestBatchBytes = 16 << 10
)

// A blockSource is a witness's scan whose digests, but for the first few, leave as Blocks records.
type blockSource struct {
	scan *scan
	// plain is how many more digests leave as they are. It outlasts the parking of the scan.
	plain int

	writer stream.BlockWriter
	due    time.Time // of the digests that writer holds
	batch  *flow.Buffer
	record stream.Record
	end    error // of the scan, once writer has given up what came before it
}

// open is the source's feed.Opener.
func (s *blockSource) open(rest stream.Request) (stream.Source, error) {
	_, err := s.scan.open(rest)
	s.writer, s.end = stream.BlockWriter{}, nil
	return s, err
}

// Next implements stream.Source.
func (s *blockSource) Next() (stream.Record, error) {
	if s.end != nil {
		return nil, s.end
	}
	if s.record != nil && s.writer.IsEmpty() {
		s.scan.pump.Flush() // blocks would take long to fill a frame, and the leaf can pass nothing on without them
	}
	for {
		record, err := s.scan.Next()
		switch {
		case errors.Is(err, io.EOF) && !s.writer.IsEmpty():
			s.end = err
			return s.drain(), nil
		case err != nil:
			return nil, err
		case record.Kind() == stream.Digest && s.plain == 0:
			s.add(record)
		case record.Kind() == stream.Digest:
			s.plain--
			return record, nil
		case s.writer.IsEmpty():
			return record, nil
		}
		// A Progress record is dropped here, since it would overtake the digests that wait.
		// The pump can park the scan only between records, so it gets one at once while other scans wait for memory.
		if s.writer.IsFull() || !time.Now().Before(s.due) || s.scan.server.cfg.Ledger.IsCrowded() {
			return s.drain(), nil
		}
		s.scan.pump.Yield()
	}
}

// add hashes a digest, and those that the scan has ready after it.
func (s *blockSource) add(digest stream.Record) {
	if s.writer.IsEmpty() {
		s.due = time.Now().Add(maxBlockDelay)
	}
	if s.batch == nil {
		s.batch = flow.NewBuffer(digestBatchBytes)
	}
	s.writer.Add(digest)
	s.writer.Add(s.scan.Fill(s.batch.Bytes).Bytes)
}

func (s *blockSource) drain() stream.Record {
	s.record = s.writer.AppendBlocks(s.record[:0])
	return s.record
}

// Close implements stream.Source. The source can be opened again.
func (s *blockSource) Close() {
	s.scan.Close()
	if s.batch != nil {
		s.batch.Release()
	}
	s.batch, s.record = nil, nil
}
