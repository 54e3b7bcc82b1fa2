package write

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/token"
)

// SavePieces is Save for Piece records whose keys are valid and whose chunks match their summaries,
// in as many writes as the prepaid bytes need.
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
			Cutoff: cmp.Or(result.Cutoff, all.Cutoff), Conflicts: all.Conflicts + result.Conflicts,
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
	// splitter is the one that reads it. It takes most chunks as they are.
	splitter *splitter
}

var pieceSources = sync.Pool{New: func() any { return new(pieceSource) }}

func (p *pieceSource) Read(add func(series.Key, *chunk.Samples) bool) {
	for more := true; more && len(p.rest) > 0; {
		var piece stream.Record
		if piece, p.rest, p.err = stream.Cut(p.rest); p.err != nil {
			return
		} else if isARun(piece) {
			more = p.splitter.addPiece(piece)
			continue
		}
		var samples chunk.Samples
		samples, p.err = p.decoder.Decode(piece.Chunk())
		more = p.err == nil && add(piece.Key(), &samples)
	}
}

// isARun reports whether a piece's chunk is worth its key, and has no sample that must be refused.
func isARun(piece stream.Record) bool {
	size, count := len(piece.Chunk()), piece.Summary().Count
	return count >= batch.MinEncoded && size <= chunk.MaxBytes && chunk.IsSingle(piece.Chunk(), count) && !piece.Contested() && !piece.Key().Generated()
}

// addPiece is add for a piece that isARun.
func (s *splitter) addPiece(piece stream.Record) (more bool) {
	r, key := s.request, piece.Key()
	r.series, r.keyBytes, r.result.Saved = r.series+1, r.keyBytes+len(key), r.result.Saved+piece.Summary().Count
	item := batch.Item{ID: s.hasher.ID(key), Key: key, Run: batch.Run{Encoded: true, Data: piece.Chunk()}}
	s.addItem(s.placement.Shard(key), item.Append(s.data))
	s.keys.add(item.ID, key)
	s.charge(len(key) + keyEntryBytes)
	return s.err == nil && !s.memory.isNearlySpent()
}

func (*pieceSource) Shrink(int64, bool)            {}
func (*pieceSource) CanReread() bool               { return false }
func (*pieceSource) Reread(func(series.Key)) error { return errors.ErrUnsupported }

// Quota is nil, since only an administrator's restore writes pieces.
func (*pieceSource) Quota() *token.SeriesQuota { return nil }
