package quorum

import (
	"bytes"
	"math"
	"slices"
	"sync"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
)

// ScratchBytes is the memory in which the readers of one Group unite replicas that differ.
const ScratchBytes = 320 << 10

// A union is the scratch space in which a leaf unites replicas that differ.
type union struct {
	decoders      [2]chunk.Decoder
	samples       chunk.Samples
	encoder       chunk.Encoder
	encoded       []byte
	discrepancies []discrepancy
}

var unions = sync.Pool{New: func() any { return new(union) }}

// unite returns one piece with the samples of a and b that follow the cursor, as
// far as both reach, and moves the cursor there. Either may be nil. It returns nil if it has reopened the inputs, or left all out.
func (q *Reader) unite(a, b stream.Record) (stream.Record, error) {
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
			"a replica lost it and the others disagreed; choose one with `sluice import --replace`", key, samples.Times[i]).
			Because(fault.Contested)
	}
	if found, differ := firstDifference(data, second); differ {
		if reopened, err := q.arbitrate(key, found); reopened || err != nil {
			return nil, err
		}
	}
	end := series.Cursor{Key: key, Time: samples.Times[samples.Len()-1]}
	if u.findDiscrepancies(samples.Times, data.Times, second.Times); len(u.discrepancies) > 0 && q.mustAgree(key) {
		out, reopened, err := q.judge(key, u.discrepancies, &u.decoders[0])
		if reopened || err != nil {
			return nil, err
		}
		samples = without(samples, out)
	}
	if q.cursor.Set(end); samples.Len() == 0 {
		return nil, nil
	}

	u.encoded = u.encoder.Append(u.encoded[:0], samples)
	if err := q.makeRoom(len(key) + len(u.encoded)); err != nil {
		return nil, err
	}
	return stream.AppendPiece(q.united.Bytes, key, samples.Summarize(), u.encoded), nil
}

// makeRoom readies q.united for a record whose key and body have so many bytes.
func (q *Reader) makeRoom(bytes int) (err error) {
	q.united, err = q.group.Run.NewBuffer(stream.HeaderBytes + bytes)
	return err
}

// nameDifference is reconcile for a reader of digests, which cannot be united. A Name stands for the rest of the series.
func (q *Reader) nameDifference(a, b stream.Record) (stream.Record, error) {
	if a == nil {
		a = b
	}
	if a.Kind() == stream.Digest {
		if err := q.makeRoom(len(a.Key())); err != nil {
			return nil, err
		}
		a = stream.AppendName(q.united.Bytes, a.Key())
	}
	q.cursor.Set(a.Position())
	return a, nil
}

// findDiscrepancies lists the times of a union that the data input or the second one lacks.
func (u *union) findDiscrepancies(all []int64, sides ...[]int64) {
	u.discrepancies = u.discrepancies[:0]
	for _, t := range all {
		for side, times := range sides {
			if len(times) > 0 && times[0] == t {
				sides[side] = times[1:]
			} else {
				u.discrepancies = append(u.discrepancies, discrepancy{t, side})
			}
		}
	}
}

// without removes the samples of some discrepancies from s, in place.
func without(s chunk.Samples, out []discrepancy) chunk.Samples {
	kept := 0
	for i, t := range s.Times {
		if len(out) > 0 && out[0].at == t {
			out = out[1:]
		} else {
			s.Times[kept], s.Values[kept] = t, s.Values[i]
			kept++
		}
	}
	return s.Slice(0, kept)
}
