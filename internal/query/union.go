package query

import (
	"bytes"
	"math"
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// unionBytes is the size of a union in use.
const unionBytes = 288 << 10

// A union is the scratch space in which a leaf unites replicas that differ.
type union struct {
	decoders [2]chunk.Decoder
	samples  chunk.Samples
	encoder  chunk.Encoder
	encoded  []byte
}

var unions = sync.Pool{New: func() any { return new(union) }}

// unite returns one piece with the samples of a and b that follow the cursor, as
// far as both reach. Either may be nil. It returns nil if it has reopened the inputs instead.
func (q *quorum) unite(a, b stream.Record) (stream.Record, error) {
	u, _ := unions.Get().(*union)
	defer unions.Put(u)

	var key series.Key
	var sides [2]chunk.Samples
	from, to := int64(math.MinInt64), int64(math.MaxInt64)
	for i, record := range [...]stream.Record{a, b} {
		if record == nil {
			continue
		}
		var err error
		if sides[i], err = record.Samples(&u.decoders[i]); err != nil {
			return nil, err
		}
		key, to = record.Key(), min(to, record.Position().Time)
	}
	if bytes.Equal(key, q.cursor.Key) {
		from = q.cursor.Time + 1
	}
	data, second := sides[0].Between(from, to), sides[1].Between(from, to)
	u.samples.Reset()
	u.samples.AppendUnion(second, data)
	samples := u.samples.Slice(0, min(u.samples.Len(), chunk.MaxSamples))
	if i := slices.IndexFunc(samples.Values, series.IsContested); i >= 0 {
		return nil, fault.New(fault.Internal, "the value of %s at %d is contested: before the upgrade, "+
			"a replica lost it and the others disagreed; choose one with `sluice settle`", key, samples.Times[i])
	}
	if found, differ := firstDifference(data, second); differ {
		if reopened, err := q.arbitrate(key, found); reopened || err != nil {
			return nil, err
		}
	}

	u.encoded = u.encoder.Append(u.encoded[:0], samples)
	size := flow.BufferSize(stream.HeaderBytes + len(key) + len(u.encoded))
	if err := q.run.account.Require(size); err != nil {
		return nil, err
	}
	q.united = flow.NewBuffer(size)
	return stream.AppendPiece(q.united.Bytes, key, samples.Summarize(), u.encoded), nil
}
