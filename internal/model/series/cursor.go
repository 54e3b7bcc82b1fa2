package series

import (
	"bytes"
	"cmp"
	"math"
)

// The range of timestamps, in milliseconds: the years 1 to 9999.
const (
	MinTime int64 = -62135596800000
	MaxTime int64 = 253402300799999
)

// EndOfSeries is the Time of a cursor that lies after every sample of its series.
const EndOfSeries int64 = math.MaxInt64

// A Cursor is a position in the order of all samples: by key, then by time.
// It covers itself and everything before it. The zero Cursor covers nothing.
type Cursor struct {
	Key  Key
	Time int64
}

// After returns the cursor that users give as after and after_time: at the end of
// a series unless there is a time, and the zero Cursor without a series.
func After(key Key, time *int64) Cursor {
	if len(key) == 0 {
		return Cursor{}
	}
	return Cursor{key, *cmp.Or(time, new(EndOfSeries))}
}

// AfterTime returns c's time if c lies inside a series, and otherwise nil. It undoes After.
func (c Cursor) AfterTime() *int64 {
	if c.IsZero() || c.Time == EndOfSeries {
		return nil
	}
	return &c.Time
}

// IsZero reports whether c lies before every series.
func (c Cursor) IsZero() bool { return len(c.Key) == 0 }

// Compare orders two positions.
func (c Cursor) Compare(other Cursor) int {
	if order := bytes.Compare(c.Key, other.Key); order != 0 {
		return order
	}
	return cmp.Compare(c.Time, other.Time)
}

// Covers reports whether position is at or before c.
func (c Cursor) Covers(position Cursor) bool { return position.Compare(c) <= 0 }

// Set copies position into c, reusing c's memory.
func (c *Cursor) Set(position Cursor) {
	c.Key, c.Time = append(c.Key[:0], position.Key...), position.Time
}

// Clone returns a copy that shares no memory with c.
func (c Cursor) Clone() Cursor { return Cursor{bytes.Clone(c.Key), c.Time} }
