package wire

import (
	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/selector"
)

// A DeletePayload carries a Deletion to a leader.
type DeletePayload struct {
	Deletion
	// MixedCase is where a query server of fd531f7c puts the Selectors, if a pattern ignores case in only a part.
	MixedCase []selector.Selector `json:",omitempty"`
}

// ErrMixedCase refuses a deletion with MixedCase while some replica could apply it wrongly.
var ErrMixedCase = fault.New(fault.BadRequest,
	"a pattern has alternatives and ignores case in only a part, as [aA]|b does, so storage nodes of an earlier release "+
		"could delete other series with it. Other shards may have deleted their part; "+
		"wait until all are upgraded, and run it again")
