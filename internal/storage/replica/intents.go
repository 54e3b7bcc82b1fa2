package replica

import (
	"encoding/json"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/link/wire"
	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/storage/replica/intent"
	"kestrelgrid.example/sluice/internal/storage/store"
	"kestrelgrid.example/sluice/internal/storage/store/piece"
)

// This file joins package intent to a leader's calls.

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
		id = s.queue.intents.Declare(v.leadTerm(), declared, newestSaved(s, v), s.cfg.Ledger)
	case declared.Lifetime == 0 || !s.queue.intents.Renew(v.leadTerm(), id, declared.Lifetime):
		s.queue.intents.End(id)
		outcome = wire.Lapsed
	}
	return wire.WriteReply{Outcome: outcome, Intents: []wire.IntentID{id}}, nil
}

// newestSaved returns a time that no confirmed sample is after. A store that is behind or damaged may lack the newest.
func newestSaved(s *session, v *view) int64 {
	source := s.store.Load()
	if source.Applied() < v.ledFrom || s.mender.IsBusy() || s.mender.Failure() != nil {
		return series.MaxTime
	}
	return source.NewestTime()
}

// screen begins the screening of the proposal's samples, and returns it in the store's form.
// Only plain writes wait for an edit, since two replacements would wait for each other.
func (p *proposal) screen(intents *intent.Book) store.Screen {
	if p.screening = intents.Screen(p.request.Parts, p.request.Kind == wire.Samples); p.screening == nil {
		return nil
	}
	return p.screening.Defers
}

// screenAttachment is screen for archived series, whose sender hears that all are saved.
func screenAttachment(s *session, offered []*piece.RemoteSeries) *intent.Screening {
	screening, hasher := s.queue.intents.Screen(nil, false), series.NewHasher(s.cfg.Nodes.Snapshot().Cluster)
	for i := 0; screening != nil && i < len(offered); i++ {
		one := offered[i]
		for _, f := range one.Fragments {
			screening.Defers(0, hasher.ID(one.Key), piece.Range{Start: f.MinTime, End: f.MaxTime}, func() series.Key { return one.Key })
		}
	}
	return screening
}
