// Package wire defines the calls that a replica answers, and their encodings.
// Rare calls are JSON; those that carry samples are binary.
//
// Query servers and storage nodes do not import each other, and meet only here. The last release must be able to read
// these messages during an upgrade, so a field never changes its meaning.
//
// For example, a query server encodes a batch with [WriteRequest.Append], and the leader reads it with
// [ParseWriteRequest], without copying the samples.
package wire

import (
	"context"
	"encoding/json"
	"fmt"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/transport"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// The calls. A change of encoding needs a new name, unless both ends are known to read it.
const (
	// A node answers this call only while it converts a disk of format 1.
	OverrideUpgrade = "upgrade.override" // nothing → OverrideReply

	// A replica makes this call to the roots, and to the mids and leaves that no root has heard from.
	LastSaved = "shard.witness" // LastSavedRequest → LastSavedReply
	// A root passes that question on to the mids and leaves.
	Confirmed = "shard.confirmed" // nothing → by shard, the last Position that this server was told is saved

	// A query server whose disk has failed makes this call to another root.
	RecordFloors = "write.record" // its floors, as in its file → nothing, once they are on that root's disk

	// A query server makes this call to a leader in a new term, before it writes there, and now and then while it does not write.
	HoldsSaved = "shard.holdssaved" // HoldsRequest → HoldsReply, or else fault.ShardUnavailable

	// A replica makes this call to its peers.
	ShareLineage = "shard.sharelineage" // a clustermap.Lineage → this disk's, once it has taken the later times

	// Only a shard's replicas make these calls, so package replica has their encodings.
	Raft     = "shard.raft"     // a request of package raft → its reply
	Ping     = "shard.ping"     // padding → the same, from a leader, which puts in how long its disk has stalled
	Echo     = "shard.echo"     // padding → the same; a query server answers too, with nothing
	Identify = "shard.identify" // nothing → the incarnation of the process that answers
	Halt     = "shard.halt"     // the incarnation of a peer that has met a contradiction → nothing, once halted
	Snapshot = "shard.snapshot" // a range of a snapshot of the store → its bytes
	Supply   = "shard.supply"   // what a damaged file has lost → a page of its records
)

// A HoldsRequest names the last entry of a shard that a query server was told is saved.
type HoldsRequest struct {
	Shard int
	Floor stream.Entry
	// AsksModulus asks for HoldsReply.Modulus.
	AsksModulus bool `json:",omitzero"`
}

// A HoldsReply comes from a replica that holds the floor.
type HoldsReply struct {
	// Modulus is that of the shard's residue, if it was asked for and the replica is sure of it, as only a leader can be.
	Modulus int `json:",omitzero"`
}

// A Receipt names an entry that is saved.
type Receipt struct {
	Position Position
}

// A Network carries calls between nodes. Calls may be lost, delayed or reordered.
type Network interface {
	Handle(method string, h transport.CallHandler)
	Call(ctx context.Context, to *topology.Node, method string, request []byte) ([]byte, error)
}

// CallJSON makes a call whose request and reply are JSON.
func CallJSON[Reply any](ctx context.Context, n Network, to *topology.Node, method string, request any) (Reply, error) {
	var reply Reply
	encoded, err := json.Marshal(request)
	if err != nil {
		return reply, err
	}
	if encoded, err = n.Call(ctx, to, method, encoded); err != nil {
		return reply, err
	}
	if err := json.Unmarshal(encoded, &reply); err != nil {
		return reply, fmt.Errorf("%s answered %s badly: %w", to.Name, method, err)
	}
	return reply, nil
}

// HandleJSON is the other end of CallJSON.
func HandleJSON[Request, Reply any](
	n Network, method string, h func(from *topology.Node, request Request) (Reply, error),
) {
	n.Handle(method, func(_ context.Context, from *topology.Node, encoded []byte) ([]byte, error) {
		var request Request
		if err := json.Unmarshal(encoded, &request); err != nil {
			return nil, fault.New(fault.BadRequest, "%s: %v", method, err)
		}
		reply, err := h(from, request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(reply)
	})
}
