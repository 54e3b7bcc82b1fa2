package replica

import (
	"context"
	"encoding/json"
	"time"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/base/flow"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/batch"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/replica/intent"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// This file joins package intent to a leader's calls.

// A leader looks for a deletion's newest sample back to maxLiveLag, for up to newestTimeout.
const maxLiveLag, newestTimeout = time.Hour, 500 * time.Millisecond

func (v *view) leadTerm() intent.Term {
	return intent.Term{Number: v.Term, History: uint64(v.History.ID)}
}

// answerDeclare opens, renews or ends an intent, for a replica that leads in v.
func answerDeclare(s *session, v *view, payload []byte) (wire.WriteReply, error) {
	var declared wire.Intent
	if err := json.Unmarshal(payload, &declared); err != nil {
		return wire.WriteReply{}, fault.New(fault.BadRequest, "an intent: %v", err)
	}
	id, outcome := declared.ID, wire.Declared
	switch {
	case id == 0:
		id = s.queue.intents.Declare(v.leadTerm(), declared, newestSaved(s, v, declared), s.cfg.Ledger)
	case declared.Lifetime == 0 || !s.queue.intents.Renew(v.leadTerm(), id, declared.Lifetime):
		s.queue.intents.End(id)
		outcome = wire.Lapsed
	}
	return wire.WriteReply{Outcome: outcome, Intents: []wire.IntentID{id}}, nil
}

// newestSaved returns a time that no confirmed sample of an intent is after. A store that is behind or damaged may lack the newest.
//
// The shard's newest sample will do. But a live series may lag behind others, whose samples would make its own look late.
// So a deletion that waits for its ticket gets the newest of its own series, if a short scan finds that.
func newestSaved(s *session, v *view, declared wire.Intent) int64 {
	source := s.store.Load()
	if source.Applied() < v.ledFrom || s.mender.IsBusy() || s.mender.Failure() != nil {
		return series.MaxTime
	}
	ofShard, start := source.NewestTime(), max(declared.Start, time.Now().Add(-maxLiveLag).UnixMilli())
	if !declared.IsDeletion || declared.IsForOneCall || min(ofShard, declared.End) < start {
		return ofShard
	}
	ctx, cancel := context.WithTimeout(s.Ctx, newestTimeout)
	defer cancel()
	memory, err := s.cfg.Ledger.Await(ctx, flow.Small, store.ScanBytes)
	if err != nil {
		return ofShard
	}
	defer memory.Release()
	if ofSeries, err := source.NewestTimeOf(ctx, declared.Selectors, start, declared.End); err == nil {
		return min(ofSeries, ofShard)
	}
	return ofShard
}

// maxScreenings is how often a call is judged before it ends the intents that it has missed. Otherwise a stream of edits could starve it.
const maxScreenings = 3

// screen begins the screening of the proposal's samples, and returns it in the store's form.
// Only plain writes wait for an edit, since two replacements would wait for each other.
func (p *proposal) screen(intents *intent.Book) store.Screen {
	p.screening = intents.Screen(p.request.Parts, p.request.Kind == wire.Samples)
	p.showItems = func(s *intent.Screening) { showBatch(s, p.request.Payload) }
	if p.screening.IsEmpty() {
		return nil
	}
	return p.screening.Defers
}

// screenAttachment is screen for archived series, whose sender hears that all are saved.
func (p *proposal) screenAttachment(s *session, offered []*piece.RemoteSeries) {
	hasher := series.NewHasher(s.cfg.Nodes.Snapshot().Cluster)
	p.showItems = func(screening *intent.Screening) {
		for _, one := range offered {
			for _, f := range one.Fragments {
				screening.Defers(0, hasher.ID(one.Key), piece.Range{Start: f.MinTime, End: f.MaxTime}, func() series.Key { return one.Key })
			}
		}
	}
	if p.screening = s.queue.intents.Screen(nil, false); !p.screening.IsEmpty() {
		p.showItems(p.screening)
	}
}

// screenMissed screens a proposal against the intents that were declared while it waited. It returns nil if there are none.
func (p *proposal) screenMissed() *intent.Screening {
	if p.screening == nil {
		return nil
	}
	missed := p.screening.Missed()
	if missed.IsEmpty() {
		return nil
	}
	p.showItems(missed)
	return missed
}

// showBatch shows a screening the items of a batch that the store has judged. It runs in the loop, and so looks up no key.
// A series that comes without one counts as selected.
func showBatch(screening *intent.Screening, items []byte) {
	var decoder batch.Decoder
	var item batch.Item
	key := func() series.Key {
		if len(item.Key) == 0 {
			return nil
		}
		return item.Key
	}
	for rest := items; len(rest) > 0; {
		at := len(items) - len(rest)
		item, rest, _ = batch.Cut(rest) // the store has checked it
		if screening.Concerns(item.ID, key) {
			_, start, end, _ := decoder.Span(items[at:])
			screening.Defers(at, item.ID, piece.Range{Start: start, End: end}, key)
		}
	}
}
