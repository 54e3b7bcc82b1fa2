package heal

import (
	"context"
	"encoding/json"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/model/series"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/retention"
)

func TestAnOldReplicasCutoffShowsItsRetention(t *testing.T) {
	const day, untold = 24 * time.Hour, -1
	now := time.Date(2026, 3, 31, 15, 0, 0, 0, time.UTC)
	for node, want := range map[string]time.Duration{
		`{"state": "ready", "disk": {}}`:                                           0,
		`{"state": "ready", "disk": {"retention_cutoff": "2026-03-01T00:00:00Z"}}`: 30 * day,
		`{"state": "ready", "disk": {"retention_cutoff": "2026-03-24T00:00:00Z"}}`: 7*day + time.Hour,
		`{"state": "catching up", "disk": {}}`:                                     untold,
	} {
		var report oldReport
		if err := json.Unmarshal([]byte(`{"node": `+node+`}`), &report); err != nil {
			t.Fatal(err)
		}
		if got := report.amend(settings{Retention: 7*day + time.Hour}, now); (got == nil) != (want == untold) || got != nil && got.Retention != want {
			t.Errorf("%s shows %+v, and not %v", node, got, want)
		}
	}
}

type besideAPeerThatKeepsAll struct{ Replica }

func (besideAPeerThatKeepsAll) RetentionVotes(context.Context) *retention.Votes {
	votes := &retention.Votes{Agreed: series.MinTime}
	votes.Due[0] = new(series.MinTime)
	return votes
}

func TestTheVotesOfOldReplicasCorrectAGuessFromTheirCutoff(t *testing.T) {
	stale := settings{Retention: 48 * time.Hour}
	guess := peerSettings{settings: stale, isGuess: true}
	guessed := takeover{Filed: stale, Kept: stale}.hearing([]peerSettings{guess, guess})
	s := Spreader{Self: &topology.Node{Replica: 1}, Replica: besideAPeerThatKeepsAll{}}
	told := *s.askOld(t.Context(), &topology.Node{}, stale)
	if got := guessed.hearing([]peerSettings{told, told}); !guessed.IsOpen || got.IsOpen || got.Kept.Retention != 0 {
		t.Errorf("the guess leaves %+v, and the votes %+v", guessed, got)
	}
}
