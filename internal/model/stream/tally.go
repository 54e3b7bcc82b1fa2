package stream

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/model/chunk"
	"kestrelgrid.example/sluice/internal/model/series"
)

// A Tally sums up written samples. Unlike a trailer's checksum it depends on no order, so each
// shard can make its own, and it is the same however series are cut into pieces, files or shards.
type Tally struct {
	Samples int64  `json:"samples"`
	Sum     uint64 `json:"sum,string"`
}

// Add counts a piece.
func (t *Tally) Add(key series.Key, piece chunk.Summary) {
	t.Samples += int64(piece.Count)
	t.Sum += (piece.Sum + piece.NaNSum) * (xxhash.Sum64(key) | 1)
}

// Plus returns the tally of the samples of both.
func (t Tally) Plus(other Tally) Tally { return Tally{t.Samples + other.Samples, t.Sum + other.Sum} }

// Minus returns the tally of t's samples without those of a part.
func (t Tally) Minus(part Tally) Tally { return Tally{t.Samples - part.Samples, t.Sum - part.Sum} }

// SumTallies adds up tallies, unless one is nil for want of confirmation.
func SumTallies(tallies []*Tally) (all Tally, isConfirmed bool) {
	for _, t := range tallies {
		if t == nil {
			return Tally{}, false
		}
		all = all.Plus(*t)
	}
	return all, true
}

// Bounds are a Request's After and Through, for the series of a tally.
type Bounds struct {
	After   series.Cursor `cbor:"1,keyasint,omitzero"`
	Through series.Key    `cbor:"2,keyasint,omitzero"`
	// Unhurried tallies share one core on each replica, so that writes find the others free.
	Unhurried bool `cbor:"3,keyasint,omitzero"`
}

// A ShardTally is what a Tallied record says.
type ShardTally struct {
	Tally
	// Version is set in place of Tally and Edit, if the request asks for that.
	Version Version
	// These are set by the leaf. Edit is the last that either of two replicas had applied.
	Edit uint64
	// Unconfirmed says that their tallies differ, as while a write is on its way.
	Unconfirmed bool
}

// With returns the tally of the shards of both. Its Edit rises with either's.
func (t ShardTally) With(other ShardTally) ShardTally {
	return ShardTally{t.Plus(other.Tally), Version{ID: t.Version.ID + other.Version.ID}, t.Edit + other.Edit, t.Unconfirmed || other.Unconfirmed}
}

// TalliedAt returns the position of a shard's Tallied record.
func TalliedAt(shard int) series.Cursor {
	return series.Cursor{Key: binary.BigEndian.AppendUint32(nil, uint32(shard)), Time: series.EndOfSeries}
}

// AppendTallied appends a Tallied record to dst.
func AppendTallied(dst []byte, shard int, t ShardTally) Record {
	header := instant(series.EndOfSeries)
	header.Sum, header.NaNSum, header.Contested = t.Sum, uint64(t.Samples), t.Unconfirmed
	body := binary.AppendUvarint(nil, t.Edit)
	if t.Version != (Version{}) {
		body, _ = binary.Append(body, le, t.Version) // integers always encode
	}
	return appendRecord(dst, Tallied, TalliedAt(shard).Key, header, body)
}

// Tallied returns what a Tallied record says.
func (r Record) Tallied() ShardTally {
	header := r.Summary()
	edit, size := binary.Uvarint(r.Chunk())
	var version Version
	_, _ = binary.Decode(r.Chunk()[max(size, 0):], le, &version) // it fails if there is none
	return ShardTally{Tally{int64(header.NaNSum), header.Sum}, version, edit, header.Contested}
}
