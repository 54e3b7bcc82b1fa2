package logid

import "time"

// A Founding is the millisecond at which a shard was founded, followed by random bits. 0 stands for one that is
// not known: that of a disk which is empty, or has yet to commit a roster of version 5.
type Founding uint64

const foundingRandomBits = 22

// NewFounding draws one. The time only lets an operator tell two apart.
func NewFounding(at time.Time, random uint64) Founding {
	return Founding(at.UnixMilli())<<foundingRandomBits | Founding(random>>(64-foundingRandomBits)) | 1
}

func (f Founding) String() string {
	return time.UnixMilli(int64(f >> foundingRandomBits)).UTC().Format(time.RFC3339)
}

// Excludes reports whether both are known, and differ.
func (f Founding) Excludes(other Founding) bool { return f != 0 && other != 0 && f != other }
