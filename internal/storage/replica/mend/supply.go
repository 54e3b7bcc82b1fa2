package mend

import (
	"context"
	"encoding/json"
	"errors"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/stream"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/repair"
)

// A request asks for a page of what a damaged file has lost. The reply is outOfStepReply, or the page's
// records. If the request has AnyEdit, they follow an Edit record with the page's Reach.
type request struct {
	Damage    repair.Want
	AfterKey  []byte
	AfterTime int64
	Bytes     int
	// Losses is that of the asker's Source.
	// A store that has missed one still holds what was given up.
	Losses uint64 `json:",omitzero"`
	// Folder, if set, names one of the SetAsideStores to ask in place of the live store.
	Folder string `json:",omitzero"`
}

// outOfStepReply stands for store.ErrOutOfStep. No record is that short.
const outOfStepReply = "\x00"

// A Supplier answers the peers' mends. It also serves while its replica catches up, since an old store may hold
// the last good copy.
type Supplier struct {
	Ledger *flow.Ledger
	// PageBytes bounds a reply.
	PageBytes int
	// StoreAt waits briefly until the store has applied an entry, and returns the store either way.
	StoreAt func(ctx context.Context, index uint64) *store.Store
	// CountLosses returns how often the store has given up damaged samples.
	CountLosses func() uint64
	SetAside    *SetAsideStores
}

// SetAsideCall returns the Folders of a replica's SetAsideStores, in JSON.
const SetAsideCall = "shard.set-aside"

// AnswerSetAside answers SetAsideCall.
func (s *Supplier) AnswerSetAside() ([]byte, error) { return json.Marshal(s.SetAside.Folders()) }

// Answer answers wire.Supply.
func (s *Supplier) Answer(ctx context.Context, encoded []byte) ([]byte, error) {
	var req request
	if err := json.Unmarshal(encoded, &req); err != nil || req.Bytes <= 0 {
		return nil, fault.New(fault.BadRequest, "malformed request for a damaged range")
	}
	hasMissedLoss := req.Folder == "" && s.CountLosses() < req.Losses
	if hasMissedLoss && req.Damage.Durable > 0 { // otherwise the mend takes only an exact copy
		return []byte(outOfStepReply), nil
	}
	want, bytes := req.Damage, min(req.Bytes, s.PageBytes)
	want.After = series.Cursor{Key: req.AfterKey, Time: req.AfterTime}
	if want.After.IsZero() {
		want.After.Time = series.MinTime - 1
	}
	var source repair.Peer = setAsideSource{s.SetAside, req.Folder, req.Losses}
	if req.Folder == "" {
		source = s.StoreAt(ctx, want.Durable)
	}
	memory, err := s.Ledger.Await(ctx, flow.Background, store.ScanBytes+2*int64(bytes))
	if err != nil {
		return nil, err
	}
	defer memory.Release()
	page, err := source.Supply(ctx, want, bytes)
	switch {
	case errors.Is(err, store.ErrOutOfStep):
		return []byte(outOfStepReply), nil
	case errors.Is(err, store.ErrCorrupt) && hasMissedLoss: // as a witness, it would pass that loss
		return []byte(outOfStepReply), nil
	case errors.Is(err, store.ErrCorrupt):
		answer := fault.New(fault.Unavailable, "%v", err)
		answer.Damaged = true
		return nil, answer
	case err != nil:
		return nil, fault.New(fault.Unavailable, "%v", err)
	case want.AnyEdit:
		return append(stream.AppendEdit(nil, page.Reach), page.Records...), nil
	default:
		return page.Records, nil
	}
}
