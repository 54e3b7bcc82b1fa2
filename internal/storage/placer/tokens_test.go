package placer

import (
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/sluice/internal/model/token"
)

func TestARebuildAsksEveryNodeForRevocations(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := onThreeMachines(2)
		site, placers := startPlacers(t, cluster)
		time.Sleep(moveAfter)
		root := placers["root-0"]
		if _, err := root.Change(t.Context(), func(m *Map) { m.Tokens = token.Set{{Hash: "a"}} }); err != nil {
			t.Fatal(err)
		}
		site.dead.Store("db1", true)
		site.dead.Store("db2", true)
		placers["storage-1-a"].Tokens.Unite(token.Set{{Hash: "a", Revoked: time.Now()}, {Hash: "b"}})
		if root.NewTokenReader().Read(t.Context()) == nil {
			t.Error("the tokens are read from a single placer")
		}
		_, err := root.Rebuild(t.Context(), "", func() ([]Request, error) { return nil, nil })
		if m, _ := placers["storage-0-a"].Accepted(); err != nil || m.Tokens.Active().Digest() != (token.Set{{Hash: "b"}}).Digest() {
			t.Errorf("the map has %v: %v", m.Tokens, err)
		}
	})
}
