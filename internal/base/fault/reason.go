package fault

import "errors"

// A Reason says which failure an Error is, where some caller acts on that. It travels with the Error, so nothing
// need read a Message. A process passes on the reasons that it does not know.
type Reason string

// The reasons. One that has been released keeps its spelling.
const (
	// Unserved means that the node runs, but does not know the call: it is starting, or of an earlier release.
	Unserved Reason = "unserved"
	// NotRunning means that the node's machine answers, and says that nothing listens on its port.
	NotRunning Reason = "not_running"
	// Unreached means that the answer might differ if the server had reached all others. Another one may.
	Unreached Reason = "unreached"
	// TooSmall means that a server lacks the memory for a task although no other work holds any of it.
	TooSmall Reason = "too_small"
	// FormerCutoff means that the time which a request reads had expired, until retention was raised.
	FormerCutoff Reason = "former_cutoff"
	// TooNew means that a node of an earlier release does not know a field of a query.
	TooNew Reason = "too_new"
	// CertificateRefused means that the node runs, but one end of the link has refused the other's certificate.
	CertificateRefused Reason = "certificate_refused"
	// Incompatible means that the node runs, but its release and this one have no version of links in common.
	Incompatible Reason = "incompatible"
	// Upgrading means that a storage node is converting its disk.
	Upgrading Reason = "upgrading"
	// MapWaits means that the placers have no quorum.
	MapWaits Reason = "map_waits"
	// FirstPlacerWaits means that the placer which leads has failed a round, so that it is no use to ask the others.
	FirstPlacerWaits Reason = "first_placer_waits"
	// NoMap means that the map waits to be founded, and that most storage nodes know of none.
	NoMap Reason = "no_map"
	// Overtaken means that a placer has promised a later round.
	Overtaken Reason = "overtaken"
	// Twin means that the caller is not the process that answers at its address.
	Twin Reason = "twin"
	// Alone means that a leader reaches no follower.
	Alone Reason = "alone"
	// AttemptsNeeded means that a shard takes only those writes that list their attempts.
	AttemptsNeeded Reason = "attempts_needed"
	// ItemRefused means that a shard has refused a batch for the sake of Error.Item.
	ItemRefused Reason = "item_refused"
	// Split means that a shard no longer holds all the series that the caller expects there, and has done nothing.
	Split Reason = "split"
	// DeletedSince refuses an attachment that might undo a deletion which has come after it was asked for.
	DeletedSince Reason = "deleted_since"
	// TicketNeeded refuses a request that has changed nothing, and must come again with a new ticket.
	TicketNeeded Reason = "ticket_needed"
	// Unwithdrawn means that a server has taken a request without an answer, and may still carry it out.
	Unwithdrawn Reason = "unwithdrawn"
	// ArchiveUnreadable means that a replica is sound, but cannot get chunks that lie in the archive.
	ArchiveUnreadable Reason = "archive_unreadable"
	// ReplicaAway means that an answer needs every replica, and that one is down, not ready, or behind its peers.
	ReplicaAway Reason = "replica_away"
	// Uncompared means that a shard cannot read the saved samples that a write must be compared with. It takes other writes.
	Uncompared Reason = "uncompared"
	// ObjectLost means that a stored object is missing, or is not what was written. Others may be sound.
	ObjectLost Reason = "object_lost"
	// ObjectUnreadable means that a stored object may be sound, but cannot be read as it is, as when it must be thawed.
	ObjectUnreadable Reason = "object_unreadable"
	// KeyUnusable is ObjectUnreadable for an object whose encryption key is disabled, deleted or denied, perhaps for good.
	KeyUnusable Reason = "key_unusable"
	// TooLarge means that a stored object is larger than its reader takes.
	TooLarge Reason = "too_large"
	// CallerPaused means that a sound node has ended a stream or a task, since the node that had asked for it fell silent.
	CallerPaused Reason = "caller_paused"
	// Contested means that a read has met a sample whose value the upgrade from format 1 could not decide.
	Contested Reason = "contested"
)

// Because gives a new Error its reason, and returns it.
func (e *Error) Because(reason Reason) *Error {
	e.Reason = reason
	return e
}

// ReasonOf returns the reason of the Error in err's chain, if there is one.
func ReasonOf(err error) Reason {
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Reason
	}
	return ""
}
