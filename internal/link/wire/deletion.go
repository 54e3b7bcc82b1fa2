package wire

import (
	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/model/selector"
)

// A DeletePayload carries a Deletion to a leader.
type DeletePayload struct {
	Deletion
	// MixedCase stands in the place of Selectors if selector.MixesCase holds for one of their patterns, since a replica
	// before version 4 could then delete other series. A leader of that age finds no selector, and so refuses it.
	MixedCase []selector.Selector `json:",omitempty"`
}

// ErrMixedCase refuses a deletion with MixedCase while some replica could apply it wrongly.
var ErrMixedCase = fault.New(fault.BadRequest,
	"a pattern has alternatives and ignores case in only a part, as [aA]|b does, so storage nodes of an earlier release "+
		"could delete other series with it. Other shards may have deleted their part; "+
		"wait until all are upgraded, and run it again")

var errNoSelector = fault.New(fault.BadRequest, "a deletion needs a selector, and a start that is not after its end")

// FindsNoSelector reports whether a leader has refused a deletion as one before version 4 refuses MixedCase.
func FindsNoSelector(err error) bool { return hasMessage(err, errNoSelector) }
