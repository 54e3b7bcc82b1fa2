package write

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/token"
)

// SavePieces is Save for Piece records whose keys are valid, in as many writes as the prepaid bytes need.
func (c *Coordinator) SavePieces(ctx context.Context, kind wire.Kind, records []byte, prepaid int64) (all Result, _ error) {
	source := pieceSources.Get().(*pieceSource)
	defer pieceSources.Put(source)
	for source.rest, source.err = records, nil; len(source.rest) > 0; {
		result, err := c.Save(ctx, kind, source, prepaid)
		if err := cmp.Or(source.err, err); err != nil {
			return Result{}, err
		}
		all = Result{
			Saved: all.Saved + result.Saved, Refused: all.Refused + result.Refused, Expired: all.Expired + result.Expired,
			Cutoff:   cmp.Or(result.Cutoff, all.Cutoff),
			Refusals: append(all.Refusals, result.Refusals[:min(len(result.Refusals), MaxRefusals-len(all.Refusals))]...),
		}
	}
	return all, nil
}

// A pieceSource is the records that have yet to be read.
type pieceSource struct {
	rest    []byte
	decoder chunk.Decoder
	err     error
}

var pieceSources = sync.Pool{New: func() any { return new(pieceSource) }}

func (p *pieceSource) Read(add func(series.Key, *chunk.Samples) bool) {
	var (
		piece   stream.Record
		samples chunk.Samples
	)
	for more := true; more && len(p.rest) > 0; {
		if piece, p.rest, p.err = stream.Cut(p.rest); p.err == nil {
			samples, p.err = p.decoder.Decode(piece.Chunk())
		}
		more = p.err == nil && add(piece.Key(), &samples)
	}
}

func (*pieceSource) Shrink(int64, bool)            {}
func (*pieceSource) CanReread() bool               { return false }
func (*pieceSource) Reread(func(series.Key)) error { return errors.ErrUnsupported }

// Quota is nil, since only an administrator's restore writes pieces.
func (*pieceSource) Quota() *token.SeriesQuota { return nil }
