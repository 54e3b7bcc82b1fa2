package native

import (
	"errors"
	"fmt"
	"io"

	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/format/result"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A Reader reads a file, or a response that was saved as one. It checks each
// frame and each piece; order and totals are its caller's to check.
type Reader struct {
	source  io.Reader
	started bool
	frame   *flow.Buffer
	unread  []byte // the rest of frame
	decoder result.Decoder
	trailer *result.Trailer
}

// NewReader returns a Reader of r.
func NewReader(r io.Reader) *Reader { return &Reader{source: r} }

// Next returns the next piece, which is valid until the next call.
// It returns io.EOF only after a trailer.
func (r *Reader) Next() (series.Key, chunk.Samples, error) {
	piece, err := r.nextPiece()
	if err != nil {
		return nil, chunk.Samples{}, err
	}
	if err := piece.Key().Validate(); err != nil && !piece.Key().IsNoLabels() {
		return nil, chunk.Samples{}, err
	}
	samples, err := r.decoder.Decode(piece)
	return piece.Key(), samples, err
}

// Computed returns the trailer's, once Next has returned io.EOF.
func (r *Reader) Computed() string {
	if r.trailer == nil {
		return ""
	}
	return r.trailer.Computed
}

// Trailer returns the trailer, once Next has returned io.EOF.
func (r *Reader) Trailer() result.Trailer { return *r.trailer }

func (r *Reader) nextPiece() (stream.Record, error) {
	for {
		for len(r.unread) == 0 {
			if err := r.nextFrame(); err != nil {
				return nil, err
			}
		}
		record, rest, err := stream.Cut(r.unread)
		r.unread = rest
		if err != nil || record.Kind() == stream.Piece {
			return record, err
		}
	}
}

func (r *Reader) nextFrame() error {
	if !r.started {
		if err := ReadPreamble(r.source); err != nil {
			return err
		}
		r.started = true
	}
	if r.frame != nil {
		r.frame.Release()
		r.frame = nil
	}
	frame, err := ReadFrame(r.source)
	switch {
	case r.trailer != nil && errors.Is(err, io.EOF):
		return io.EOF
	case r.trailer != nil:
		return errors.New("data follows the trailer")
	case errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF):
		return fmt.Errorf("there is no trailer, so the export is not whole: %w", io.ErrUnexpectedEOF)
	case err != nil:
		return err
	case frame.Kind == Records:
		r.frame, r.unread = frame.Records, frame.Records.Bytes
	case frame.Kind == End:
		trailer, err := result.ParseEnding(frame.Ending)
		if err != nil {
			return fmt.Errorf("the export failed: %w", err)
		}
		r.trailer = &trailer
	}
	return nil
}
