package results

import (
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// A replay gives some steps of an entry.
type replay struct {
	*entry
	wanted   steps
	done     int               // records
	memory   *flow.Reservation // also of the entry, which the cache may drop meanwhile
	overhead *flow.Reservation // the caller's

	decoder chunk.Decoder
	encoder chunk.Encoder
}

// codecBytes covers a replay's decoder and encoder, and the piece that they make.
const codecBytes = 256 << 10

// newReplay returns nil if the ledger lacks room for it and the caller's overhead. The query then queues as any other.
func newReplay(e *entry, wanted steps, ledger *flow.Ledger, overhead int64) *replay {
	memory, err := ledger.Reserve(flow.Large, e.bytes+codecBytes+overhead)
	if err != nil {
		return nil
	}
	return &replay{entry: e, wanted: wanted, overhead: memory.Split(overhead), memory: memory}
}

// yieldWhile passes on the next records, for as long as they are due. It reports whether to go on.
func (r *replay) yieldWhile(isDue func(stream.Record) bool, yield func(stream.Record, error) bool) bool {
	for ; r.done < len(r.records) && isDue(r.records[r.done]); r.done++ {
		if piece, err := r.trim(r.records[r.done]); (piece != nil || err != nil) && !yield(piece, err) || err != nil {
			return false
		}
	}
	return true
}

// trim returns the wanted steps of a piece, or nil if it has none.
func (r *replay) trim(piece stream.Record) (stream.Record, error) {
	if s := piece.Summary(); piece.Kind() != stream.Piece || r.wanted.first <= s.MinTime && s.MaxTime <= r.wanted.last {
		return piece, nil
	}
	points, err := piece.Samples(&r.decoder)
	if points = points.Between(r.wanted.first, r.wanted.last); points.Len() == 0 {
		return nil, err
	}
	return stream.AppendPiece(nil, piece.Key(), points.Summarize(), r.encoder.Append(nil, points)), nil
}
