package stream

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
)

// Content says which records a request wants.
type Content uint8

const (
	// Samples asks for Piece records.
	Samples Content = iota
	// Digests asks a replica for the pieces' summaries alone, as Digest records.
	// A leaf that is asked so ends a series with a Name where two replicas differ.
	Digests
	// Keys asks for a Name record for each series with a sample in the range.
	Keys
	// LabelNames asks for a Name record for each label name of the selected
	// series. Its key is that one field (series.AppendField).
	LabelNames
	// LabelValues is like LabelNames, for the values of Request.Label.
	LabelValues
)

// A Request is what a node of the tree asks of its child. With a later After it describes the
// rest of the same stream, which is how every kind of resuming works.
//
// Every field travels. The tags number the fields on the wire. feed.OpenRequest has the rules for adding one.
type Request struct {
	// Selectors picks the series that any of them picks.
	Selectors []selector.Selector `cbor:"1,keyasint,omitzero"`
	// Start and End bound the samples' times, both inclusive.
	Start int64 `cbor:"2,keyasint,omitzero"`
	End   int64 `cbor:"3,keyasint,omitzero"`
	// After is where the stream begins: it holds nothing that After covers.
	After series.Cursor `cbor:"4,keyasint,omitzero"`
	// Through, if not empty, is the last series that the stream may hold.
	Through series.Key `cbor:"5,keyasint,omitzero"`

	Content Content `cbor:"6,keyasint,omitzero"`
	// Label is the label whose values LabelValues lists.
	Label string `cbor:"7,keyasint,omitzero"`
	// Thin, if above 1, leaves only one series in Thin, as Keeps says. It does not go with lists of labels.
	Thin int `cbor:"8,keyasint,omitzero"`

	// Hidden asks for all that storage still has, in place of an error for a Start before the
	// retention cutoff. That includes the samples that a cutoff hides until it is final.
	Hidden bool `cbor:"14,keyasint,omitzero"`
	// Grace allows a Start up to a day before the cutoff, while storage still has those samples.
	// It is for a result that began before the cutoff moved.
	Grace bool `cbor:"22,keyasint,omitzero"`
	// NeverExpired also asks for that error if Start lies before a cutoff which has been taken back.
	NeverExpired bool `cbor:"70,keyasint,omitzero"`

	// Tally asks for one Tallied record for each shard, in place of the written series within these bounds.
	// After is then a position among those records.
	Tally *Bounds `cbor:"28,keyasint,omitzero"`

	// Version, beside Tally, asks for each shard's Version in place of its tally. That reads no series.
	Version bool `cbor:"50,keyasint,omitzero"`

	// Confirmed has the floors of the client's server. A replica whose log has gone on
	// without its floor refuses, and one that has yet to reach it says so in its Standing.
	Confirmed Floors `cbor:"60,keyasint,omitzero"`

	// Groups allows storage to leave out the series that one pass of a query does not need. Only a leaf
	// sets it. A storage node turns it into Scan.Wanted, by promql.GroupFilter.
	Groups []byte `cbor:"11,keyasint,omitzero"`

	// Modulus is topology.Topology.Modulus for the replica's shard. Only a leaf sets it.
	Modulus int `cbor:"40,keyasint,omitzero"`

	// MinEdit makes a replica wait until it has applied this entry of its log. Only a leaf sets it.
	MinEdit uint64 `cbor:"20,keyasint,omitzero"`
	// KnownEdit is the Token of the Standing that the leaf expects of the replica. If
	// it is right, the replica sends no Edit record, and an empty result needs no frame.
	KnownEdit uint64 `cbor:"21,keyasint,omitzero"`

	// BlocksAfter, if above 0, lets a replica that is asked for Digests send Blocks records once it has sent so many digests.
	// Only a leaf sets it.
	BlocksAfter int `cbor:"90,keyasint,omitzero"`

	// AllowUnconfirmed lets a leaf read a shard that has no quorum from one replica.
	// It has a replica answer with what it knows to be committed, even if that may not be all.
	AllowUnconfirmed bool `cbor:"100,keyasint,omitzero"`

	// The query tiers handle the fields below. Storage never sees them set.

	// Shards lists the shards to read, in rising order. Nil means all.
	Shards []int `cbor:"9,keyasint,omitzero"`
	// ShardCount is how many shards the cluster had when it numbered Shards, or 0 for its first count. Throughout
	// the stream, as in its gaps and tallies, a number means the series that its shard had then, wherever they are now.
	// For the root, 0 is the current count.
	ShardCount int `cbor:"41,keyasint,omitzero"`
	// Stage is the part of a query that the tree computes from the samples, as package promql encodes it.
	Stage []byte `cbor:"10,keyasint,omitzero"`
	// Tables has the tables that Stage joins series with. If any node refuses the field, its parents try no spare, and the root does without.
	Tables []byte `cbor:"120,keyasint,omitzero"`
	// AllowPartial turns a shard without a quorum into a Gap record.
	AllowPartial bool `cbor:"12,keyasint,omitzero"`
	// ShardWait is how long to wait for a shard's quorum.
	ShardWait time.Duration `cbor:"13,keyasint,omitzero"`
}

// Keeps reports whether a thinned stream holds the series. The choice is
// independent of the series' shard.
func (r *Request) Keeps(key series.Key) bool {
	return r.Thin <= 1 || xxhash.Sum64(key)>>32%uint64(r.Thin) == 0
}

// DropShard takes a shard with a gap out of the rest of its stream, so that the
// gap is exactly what a client has missed. Copies of r keep their list.
func (r *Request) DropShard(shard int) {
	r.Shards = slices.DeleteFunc(slices.Clone(r.Shards), func(s int) bool { return s == shard })
}

// DefaultShardWait is the ShardWait of a client that names none.
const DefaultShardWait = 15 * time.Second

// UnconfirmedShardWait replaces DefaultShardWait beside AllowUnconfirmed. Such a client wants an answer during an outage.
const UnconfirmedShardWait = 3 * time.Second

// A Source yields a stream's records in order. It holds a bounded amount of
// memory, and can be dropped and opened again after any record's Position.
// One goroutine uses it at a time.
type Source interface {
	// Next returns the next record, which is valid until the next call.
	// Only io.EOF means that the stream is whole. A source that works for more
	// than a few milliseconds without a result returns a Progress record, which
	// is also how its caller gets the chance to cancel it.
	Next() (Record, error)
	// Close frees the source without draining it.
	Close()
}
