package mend

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/replica/peer"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
)

// SupplyTimeout bounds a call for one page of a damaged range.
const SupplyTimeout = 30 * time.Second

// A Source is the store of another replica, over the network.
type Source struct {
	Peers peer.Set
	Slot  int
	// Fetched counts the bytes that have come.
	Fetched *atomic.Int64
	// Losses counts how often the asking store has given up damaged samples.
	Losses uint64
	// CommitOf asks a peer how far it has committed.
	CommitOf func(ctx context.Context, slot int) (uint64, error)

	folder string // see request.Folder
}

// listTimeout bounds a SetAsideCall.
const listTimeout = 5 * time.Second

// SetAside returns the stores that the same replica has set aside.
func (s Source) SetAside(ctx context.Context) (sources []repair.Peer, _ error) {
	if err := s.Peers.Check(s.Slot); err != nil {
		return nil, s.Named(err)
	}
	list, err := peer.Ask(ctx, s.Peers, s.Slot, SetAsideCall, nil, listTimeout)
	if fault.ReasonOf(err) == fault.Unserved { // release cb4f9845
		return nil, nil
	}
	var folders []string
	if err == nil {
		err = json.Unmarshal(list, &folders)
	}
	for _, s.folder = range folders {
		sources = append(sources, s)
	}
	return sources, s.Named(err)
}

// Supply implements repair.Peer.
func (s Source) Supply(ctx context.Context, w repair.Want, bytes int) (repair.Page, error) {
	if err := s.Peers.Check(s.Slot); err != nil {
		return repair.Page{}, s.Named(err)
	}
	page, err := s.fetch(ctx, w, bytes)
	return page, s.Named(err)
}

// Named has an error, if there is one, begin with the peer's name.
func (s Source) Named(err error) error {
	if name := s.Peers.Name(s.Slot); err != nil && !strings.HasPrefix(err.Error(), name) {
		return fmt.Errorf("%s: %w", name, err)
	}
	return err
}

func (s Source) fetch(ctx context.Context, w repair.Want, bytes int) (page repair.Page, _ error) {
	defer func() { s.Fetched.Add(int64(len(page.Records))) }()
	req := request{Damage: w, AfterKey: w.After.Key, AfterTime: w.After.Time, Bytes: bytes, Losses: s.Losses, Folder: s.folder}
	reply, err := peer.Ask(ctx, s.Peers, s.Slot, wire.Supply, req, SupplyTimeout)
	if err != nil && fault.From(err).Damaged {
		return repair.Page{}, peerDamage{err}
	}
	if err != nil {
		return repair.Page{}, err
	}
	if first, records, err := stream.Cut(reply); err == nil && first.Kind() == stream.Edit {
		return repair.Page{Records: records, Reach: first.EditIndex()}, nil
	}
	if string(reply) == outOfStepReply {
		return repair.Page{}, store.ErrOutOfStep
	}
	if !w.AnyEdit {
		return repair.Page{Records: reply}, nil
	}
	// A peer that has ignored AnyEdit does not say how far it had applied. That is no further than it has committed by now.
	commit, err := s.CommitOf(ctx, s.Slot)
	return repair.Page{Records: reply, Reach: commit}, err
}

// peerDamage is the answer of a peer that cannot read the samples either, as the asking store sees it.
type peerDamage struct{ error }

func (peerDamage) Is(target error) bool { return target == store.ErrCorrupt }
