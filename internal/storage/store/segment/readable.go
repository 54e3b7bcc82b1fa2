package segment

import (
	"bytes"
	"errors"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/storage/store/disk"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// Readable is a piece.Layer of the fragments that can be read. They are the same from whichever time it is asked.
type Readable struct {
	*Cursor
	// OnLoss is called for the times that At passes over, in which the series may have had samples.
	OnLoss func(times piece.Range, cause error)
	// Codec is scratch memory.
	Codec *piece.Codec
}

// At implements piece.Layer.
func (r *Readable) At(t int64) (chunk.Summary, error) {
	switch front := r.file.Moved.End(); bytes.Compare(r.key, front.Key) {
	case -1:
		return chunk.Summary{}, nil
	case 0:
		t = max(t, front.Time+1)
	}
	for t = max(t, r.file.Times.Start); ; {
		s, err := r.Cursor.At(t)
		if err == nil && s.Count > 0 {
			r.Codec.Buffer, err = r.AppendEncoded(r.Codec.Buffer[:0], r.Codec)
		}
		if !errors.Is(err, disk.ErrCorrupt) {
			return s, err
		}
		lost := piece.Range{Start: s.MinTime, End: s.MaxTime}
		if s.Count == 0 {
			end, err := r.endOfLostPage(t)
			if err != nil {
				return chunk.Summary{}, err
			}
			lost = piece.Range{Start: t, End: min(max(end, t), r.file.Times.End)}
		}
		r.OnLoss(lost, err)
		t = lost.End + 1
	}
}

// endOfLostPage returns the series' last time that leads to the same page as t, or to the same lost part of the directory.
func (c *Cursor) endOfLostPage(t int64) (int64, error) {
	c.Rewind()
	err := c.seek(t)
	if err == nil {
		if end, same := timeIn(c.directory.AppendKey(nil), c.key); same {
			return end, nil
		}
	} else if errors.Is(err, disk.ErrCorrupt) {
		var next []byte
		next, err = c.directory.KeyPastDamage(c.pool.probe)
		if start, same := timeIn(next, c.key); same {
			return start - 1, err
		}
	}
	return c.file.Times.End, err
}

// timeIn returns the first time whose bound begins with start, if that lies within a series.
func timeIn(start, key []byte) (t int64, same bool) {
	whole := appendBound(nil, key, 0)
	digits, same := bytes.CutPrefix(start, whole[:len(key)+1])
	clear(whole[len(key)+1:])
	copy(whole[len(key)+1:], digits)
	return whole.time(), same
}
