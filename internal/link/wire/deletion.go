package wire

import (
	"kestrelgrid.example/sluice/internal/model/selector"
)

// A DeletePayload carries a Deletion to a leader.
type DeletePayload struct {
	Deletion
	// MixedCase is where a query server of fd531f7c puts the Selectors, if a pattern ignores case in only a part.
	MixedCase []selector.Selector `json:",omitempty"`
}
