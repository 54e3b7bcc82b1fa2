package feed

import (
	"errors"

	"github.com/fxamacker/cbor/v2"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// An OpenRequest is what a parent sends to open a stream on a child.
//
// It travels as a CBOR map from the numbers in its fields' tags to their values, and a field
// that is zero is left out. So a release may add a field, under a number never used before.
// An older node still serves every request that leaves the field zero. It refuses the others
// as unavailable, since ignoring a field could change the answer, and the parent tries a spare.
// Answers grow in the same way: a child sends a new kind of record only if a field asks for it.
type OpenRequest struct {
	stream.Request
	// Tier is the height of the subtree to serve: 0 for storage, 1 for a leaf's job,
	// and so on. Any query server can do any tier's job.
	Tier int `cbor:"-1,keyasint,omitzero"`
	// Ancestors has a random id for each stream on the path from the root to this
	// one, so that an ancestor can cancel past a frozen server.
	Ancestors []uint64 `cbor:"-2,keyasint,omitzero"`
	// Brief says that the root ends the query within a second, so it may run on Small memory. Storage never sees it set.
	Brief bool `cbor:"-3,keyasint,omitzero"`
	// Streams, if above one, is how many the query may have open on this server at once. Storage never sees it set.
	Streams int `cbor:"-4,keyasint,omitzero"`
	// Place is the flow.Ticket.Place of a client's query that has not yet begun. Storage never sees it set.
	Place int64 `cbor:"-5,keyasint,omitzero"`
	// Parent is the node that sent the request, as its link says.
	Parent *topology.Node `cbor:"-"`
}

// Label values need not be UTF-8. Constant options cannot be invalid.
var decoding, _ = cbor.DecOptions{
	UTF8:              cbor.UTF8DecodeInvalid,
	ExtraReturnErrors: cbor.ExtraDecErrorUnknownField,
}.DecMode()

// Encode returns r's wire form.
func (r *OpenRequest) Encode() []byte {
	encoded, _ := cbor.Marshal(r) // plain fields always marshal
	return encoded
}

// Decode reads what Encode writes.
func Decode(encoded []byte) (OpenRequest, error) {
	var r OpenRequest
	err := decoding.Unmarshal(encoded, &r)
	if _, unknown := errors.AsType[*cbor.UnknownFieldError](err); unknown {
		return r, fault.New(fault.Unavailable, "the query needs a newer release than this node runs").Because(fault.TooNew)
	}
	if err != nil {
		return r, fault.New(fault.Internal, "malformed request: %v", err)
	}
	return r, nil
}
