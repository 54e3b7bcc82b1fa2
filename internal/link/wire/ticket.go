package wire

import (
	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
)

// The calls for the ticket of an edit that names no attempt.
const (
	// RedeemTicket goes to the query server that has issued it, which then forgets it: the ticket → each shard's
	// last Edit at its issue, or null if it is unknown, spent or expired.
	RedeemTicket = "write.ticket"
	// EditedSince goes to a replica: EditedRequest → false only if it knows that none of those edits is in the scope.
	EditedSince = "shard.edited"
)

// A Scope has every sample that an edit may change: those of the selected series and of the keys, from Start through End.
type Scope struct {
	Selectors  []selector.Selector `json:",omitempty"`
	Keys       []series.Key        `json:",omitempty"`
	Start, End int64
}

// An EditedRequest asks about a shard's edits after one, and at least through another.
type EditedRequest struct {
	Shard          int
	After, Through Edit
	Scope          Scope
}
