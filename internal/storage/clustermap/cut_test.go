package clustermap

import (
	"testing"

	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/model/topology"
)

func reseedNamed(random uint64) logid.Reseed {
	return logid.Reseed{History: logid.History{ID: logid.NewHistoryID(random)}}
}

func TestACutCountsOnlyInItsParentsHistory(t *testing.T) {
	var m Map
	cut, override := Cut{Child: 1, Birth: reseedNamed(1)}, reseedNamed(2)
	m.Apply(Update{Record: &Record{Reseed: override}, Lineage: Lineage{Began: 7}})
	if m.Apply(Update{Shard: 1, Cut: &cut}); m.Layout.Shards != 0 {
		t.Error("the map has a child whose series the parent has kept")
	}
	cut.In = override.History.ID
	if m.Apply(Update{Shard: 1, Cut: &cut}); m.Layout.Shards != 2 || m.Rows[1].Reseed != cut.Birth || m.Rows[1].Lineage.Began != 7 {
		t.Errorf("a cut that has outlasted the override leaves %+v", m)
	}
}

func TestAMapThatGoesBackUndoesNoCut(t *testing.T) {
	var m, old Map
	record := Update{Shard: 1, Cut: &Cut{Child: 1, Birth: reseedNamed(1)}}
	m.Apply(record)
	for range 100 {
		old.Relayout(func(*topology.Layout) {})
	}
	old.CatchUp(m.Layout)
	if old.Apply(record); old.Layout.Revision != m.Layout.Revision || old.Rows[1].Reseed != record.Cut.Birth {
		t.Errorf("a map that has gone on from a copy comes to %+v", old)
	}

	m.Apply(Update{Shard: 1, Record: &Record{Revision: m.Rows[1].Revision, Reseed: reseedNamed(2)}})
	if m.Apply(record); m.Rows[1].Reseed != reseedNamed(2) {
		t.Error("a late copy of the record has taken the child back to its start")
	}
}
