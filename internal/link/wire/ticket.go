package wire

import (
	"crypto/sha256"
	"time"

	"kestrelgrid.example/sluice/internal/model/selector"
	"kestrelgrid.example/sluice/internal/model/series"
)

// The calls for the ticket of an edit.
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

// A Grant is what a ticket stands for, and the time that is left of it.
type Grant struct {
	// LastEdits has each shard's last edit when the ticket was issued. A ticket for a named attempt has none.
	LastEdits map[int]Edit
	// Intents has the edit's intent on each shard, or 0 where the leader knows none. A server of release cb4f9845 gives none.
	Intents map[int]IntentID
	Left    time.Duration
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
	// KeyTimes, if set, has a closer start and end for each key. It stays on its server.
	KeyTimes [][2]int64 `json:"-"`
}

// TimesOf returns the start and end for the key at an index.
func (s Scope) TimesOf(key int) (start, end int64) {
	if s.KeyTimes == nil {
		return s.Start, s.End
	}
	return s.KeyTimes[key][0], s.KeyTimes[key][1]
}

// An EditedRequest asks about a shard's edits after one, and at least through another.
type EditedRequest struct {
	Shard          int
	After, Through Edit
	Scope          Scope
	// Cut is set by a server of release cb4f9845 that asks across a split. The answer is then always true.
	Cut int `json:",omitzero"`
}
