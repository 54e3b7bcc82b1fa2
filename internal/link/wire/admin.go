package wire

import (
	"kestrelgrid.example/sluice/internal/base/fault"
)

// A LastSavedRequest names the asker's shard.
type LastSavedRequest struct {
	Shard int
	// OwnOnly says that the replica asks each server itself, so this one need not pass the question on.
	OwnOnly bool `json:",omitempty"`
}

// A LastSavedReply has the last entry that a server, and those that it has asked, know to be saved.
type LastSavedReply struct {
	Position
	// Unheard names the mids and leaves that did not answer this server.
	Unheard []string `json:",omitempty"`
}

// An OverrideReply says whether a replica was waiting, and so took the override.
type OverrideReply struct {
	Taken   bool   `json:"taken"`
	Waiting string `json:"waiting,omitempty"`
}

// ErrUpgrading answers Raft while a node's disk is of format 1. An override must not take that node for gone.
var ErrUpgrading = fault.New(fault.Unavailable, "it is upgrading its disk").Because(fault.Upgrading)

// ErrTwin answers Raft if the caller is not the process that answers at its address.
var ErrTwin = fault.New(fault.Unavailable,
	"another process answers at the address that its peers have for this node").Because(fault.Twin)

// IsTwin reports whether a node has answered with ErrTwin.
func IsTwin(err error) bool { return fault.ReasonOf(err) == fault.Twin }

// IsRunning reports whether a call's outcome shows that the node runs, or may. An override must not give it up.
func IsRunning(err error) bool {
	switch fault.ReasonOf(err) {
	case fault.Unserved, fault.CertificateRefused, fault.Incompatible:
		return true
	default:
		return err == nil || fault.Is(err, fault.MemoryBudget)
	}
}
