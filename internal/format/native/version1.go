package native

import (
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A Downgrader rewrites records for a reader of version 1, which knows only
// version 1 of chunks. The zero value is ready.
type Downgrader struct {
	decoder chunk.Decoder
	encoder chunk.Encoder
	encoded []byte
}

// DowngraderBytes is the most that a Downgrader holds.
const DowngraderBytes = 112 << 10

// Needed reports whether any of the records has to be rewritten.
func (d *Downgrader) Needed(records []byte) bool {
	for record, err := range stream.All(records) {
		if err != nil || d.isNewer(record) {
			return true
		}
	}
	return false
}

func (d *Downgrader) isNewer(r stream.Record) bool {
	return r.Kind() == stream.Piece && !d.decoder.IsVersion1(r.Chunk(), r.Summary().Count)
}

// Append appends to dst as many of the records as fit its capacity, and returns the rest.
// A capacity of stream.MaxRecordBytes takes one at least. Each keeps its sums, for its reader to check.
func (d *Downgrader) Append(dst, records []byte) (_, rest []byte, err error) {
	for len(records) > 0 {
		record, after, err := stream.Cut(records)
		if err != nil {
			return nil, nil, err
		}
		body, isNewer := record.Chunk(), d.isNewer(record)
		if isNewer {
			samples, err := record.Samples(&d.decoder)
			if err != nil {
				return nil, nil, err
			}
			d.encoded = d.encoder.AppendVersion1(d.encoded[:0], samples)
			body = d.encoded
		}
		switch {
		case stream.HeaderBytes+len(record.Key())+len(body) > cap(dst)-len(dst):
			return dst, records, nil
		case isNewer:
			dst = stream.AppendPiece(dst, record.Key(), record.Summary(), body)
		default:
			dst = append(dst, record...)
		}
		records = after
	}
	return dst, nil, nil
}
