package wire

import (
	"context"

	"github.com/fxamacker/cbor/v2"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// CanMatch asks a replica for which of some selectors it may have a series: MatchRequest → MatchReply.
// A replica that cannot tell fails the call. Package query/prune has the whole protocol.
const CanMatch = "shard.canmatch"

// MaxMatchSelectors is the most that one MatchRequest has.
const MaxMatchSelectors = 512

// A MatchRequest has the terms of so many selectors.
type MatchRequest struct {
	_         struct{} `cbor:",toarray"`
	Selectors int
	Terms     selector.Terms
	// Modulus and Confirmed are as in a stream.Request.
	Modulus   int
	Confirmed stream.Floors
}

// Check refuses a request that is beyond the limits.
func (r *MatchRequest) Check() error {
	if r.Selectors < 1 || r.Selectors > MaxMatchSelectors {
		return fault.New(fault.BadRequest, "a call may ask for 1 to %d selectors, not for %d", MaxMatchSelectors, r.Selectors)
	}
	return nil
}

// A MatchReply holds for a replica that has applied all that it knew to be committed when it was asked.
type MatchReply struct {
	_ struct{} `cbor:",toarray"`
	// Matches has the selectors for which it may have a series.
	Matches selector.Matches
	// Standing is the Edit record with which a scan would have begun.
	Standing stream.Record
	// Cutoff is its retention cutoff, or series.MinTime.
	Cutoff int64
}

// CallCBOR makes a call whose request and reply are CBOR.
func CallCBOR[Reply any](ctx context.Context, n Network, to *topology.Node, method string, request any) (reply Reply, _ error) {
	encoded, err := cbor.Marshal(request)
	if err != nil {
		return reply, err
	}
	if encoded, err = n.Call(ctx, to, method, encoded); err != nil {
		return reply, err
	}
	err = cbor.Unmarshal(encoded, &reply)
	return reply, err
}

// HandleCBOR is the other end of CallCBOR.
func HandleCBOR[Request, Reply any](n Network, method string, h func(context.Context, *topology.Node, Request) (Reply, error)) {
	n.Handle(method, func(ctx context.Context, from *topology.Node, encoded []byte) ([]byte, error) {
		var request Request
		if err := cbor.Unmarshal(encoded, &request); err != nil {
			return nil, fault.New(fault.BadRequest, "%s: %v", method, err)
		}
		reply, err := h(ctx, from, request)
		if err != nil {
			return nil, err
		}
		return cbor.Marshal(reply)
	})
}
