package wire

import (
	"crypto/sha256"
	"time"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
)

// The calls for the ticket of an edit that names no attempt.
const (
	// RedeemTicket goes to the query server that has issued it, which then forgets it: Ticket → Grant,
	// which is empty if the ticket is unknown, spent or expired.
	RedeemTicket = "write.ticket"
	// EditedSince goes to a replica: EditedRequest → false only if it knows that none of those edits is in the scope.
	EditedSince = "shard.edited"
	// ConfirmCutoff goes to a leader: its shard → its retention cutoff, once a peer has confirmed its term.
	ConfirmCutoff = "shard.cutoff"
	// LeaseEdits goes to the first root: LeaseRequest → false if an earlier edit is still in the way after a short wait.
	LeaseEdits = "write.lease"
)

// A Ticket counts only for the request with that hash. Its name is random text, a dot, and its issuer's name.
type Ticket struct {
	Name    string
	Request [sha256.Size]byte
}

// A Grant has each shard's last edit when a ticket was issued, and the time that is left of the ticket.
type Grant struct {
	LastEdits map[int]Edit
	Left      time.Duration
}

// A LeaseRequest takes or renews a lease, or its place in the line. With no time, it gives that up.
type LeaseRequest struct {
	Holder uint64
	For    time.Duration
	// Scope is empty for an edit that must run alone.
	Scope Scope
}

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
	// Cut, if set, is the modulus of the shard's last split. The old half then answers up to that, and the new half from there on.
	Cut int `json:",omitzero"`
}
