package result

import (
	"fmt"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A Decoder decodes pieces and checks their samples against the sums that were
// computed when they were stored. Its zero value is ready.
type Decoder struct{ chunks chunk.Decoder }

// Decode returns a piece's samples, which are valid until the next call.
func (d *Decoder) Decode(piece stream.Record) (chunk.Samples, error) {
	if piece.Contested() {
		return chunk.Samples{}, Contested(piece.Key())
	}
	return piece.Samples(&d.chunks)
}

// DecodeScaled is Decode for a caller that can use the piece's own integers, and
// times that are not listed. It returns the values that the integers stand for too.
func (d *Decoder) DecodeScaled(piece stream.Record) (chunk.Scaled, []float64, error) {
	if piece.Contested() {
		return chunk.Scaled{}, nil, Contested(piece.Key())
	}
	return piece.Scaled(&d.chunks)
}

// Each decodes every piece among records, and passes it to visit.
func (d *Decoder) Each(records []byte, visit func(series.Key, chunk.Samples) error) error {
	return eachPiece(records, func(piece stream.Record) error {
		samples, err := d.Decode(piece)
		if err != nil {
			return err
		}
		return visit(piece.Key(), samples)
	})
}

// Verify is Each for a caller that has no use for the samples.
func (d *Decoder) Verify(records []byte) error {
	return eachPiece(records, func(piece stream.Record) error {
		if piece.Contested() {
			return Contested(piece.Key())
		}
		return piece.Verify(&d.chunks)
	})
}

func eachPiece(records []byte, visit func(stream.Record) error) error {
	for record, err := range stream.All(records) {
		if err == nil && record.Kind() == stream.Piece {
			err = visit(record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Contested returns the error for a series of a result with a value that its replicas do not know.
func Contested(key series.Key) error {
	return fmt.Errorf("series %.200v: a contested value has reached the result", key)
}
