package clustermap

import (
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// One line moves shard 0. The other goes on from a copy of the map that was made before.
func TestAMapMergesALayoutOfAnotherLineUnlessItsShardHasGoneOn(t *testing.T) {
	file := topology.New(topology.Shape{Shards: 2, Spares: 1, Tiers: []int{1}})
	var copied Map
	copied.BeginEpoch(1)
	moved := copied.Clone()
	roster := logid.Roster{Term: 1, Index: 5, Full: true}
	for seat, name := range []string{"spare-0", "storage-0-b", "storage-0-c"} {
		roster.Nodes[seat] = logid.NodeID(file.Node(name).ID())
	}
	moved.Apply(Update{Report: &Report{Roster: roster}})
	moved.FollowMarks(file)

	for name, test := range map[string]struct {
		shard, started, changes int
		contested               []int
	}{
		"nothing has started":                      {},
		"the map has reached a higher revision":    {changes: 10},
		"one replica has started":                  {started: 1},
		"another shard has gone on":                {shard: 1, started: 3},
		"the shard has gone on":                    {started: 2, contested: []int{0}},
		"it has gone on, with the higher revision": {started: 2, changes: 10, contested: []int{0}},
	} {
		m := copied.Clone()
		m.BeginEpoch(2)
		for seat := range test.started {
			m.Apply(Update{Shard: test.shard, Voids: true, Starts: &seat})
		}
		for range test.changes {
			m.Relayout(func(*topology.Layout) {})
		}
		own := m.Layout
		if own.Supersedes(moved.Layout) || moved.Layout.Supersedes(own) || m.IsBehind(moved.Layout) {
			t.Errorf("%s: one line passes for the later", name)
		}
		if got := m.Contested(moved.Layout, file); !slices.Equal(got, test.contested) {
			t.Errorf("%s: the shards %v are contested", name, got)
		}
		m.Merge(moved.Layout, file)
		isMerged := test.contested == nil
		if (m.Layout.Seats[0][0] == "spare-0") != isMerged || m.Layout.Supersedes(moved.Layout) != isMerged || m.Layout.Supersedes(own) != isMerged {
			t.Errorf("%s: the layout is %+v", name, m.Layout)
		}
	}
}

// Release cb4f9845 has made the later layout, so that has no epoch.
func TestALayoutWithoutAnEpochUnseatsNoShardThatHasGoneOn(t *testing.T) {
	const unseated = "the abandoned line has the shard"
	knownbug.Expect(t, unseated, func(t *testing.T) {
		var m Map
		m.BeginEpoch(1)
		for seat := range topology.Replicas {
			m.Apply(Update{Voids: true, Starts: &seat})
		}
		m.CatchUp(topology.Layout{Revision: 9, Seats: map[int][topology.Replicas]string{0: {"spare-0", "spare-1", "spare-2"}}})
		if len(m.Layout.Seats) > 0 {
			t.Error(unseated)
		}
	})
}

// Both lines move shard 0 to a node of the same name, which may be another machine in each.
func TestSeatsWithTheSameNamesAreContestedUnlessTheirRosterIsTheSame(t *testing.T) {
	const abandonedTerm = 2
	file := topology.New(topology.Shape{Shards: 1, Spares: 1, Tiers: []int{1}})
	move := func(m *Map, term uint64) {
		roster := logid.Roster{Term: term, Index: 5, Full: true}
		for seat, name := range []string{"spare-0", "storage-0-b", "storage-0-c"} {
			roster.Nodes[seat] = logid.NodeID(file.Node(name).ID())
		}
		m.Apply(Update{Report: &Report{Roster: roster}})
		m.FollowMarks(file)
	}
	var copied Map
	copied.BeginEpoch(1)
	abandoned := copied.Clone()
	move(&abandoned, abandonedTerm)
	abandoned.Layout.Revision += 10

	for name, test := range map[string]struct {
		term      uint64
		started   int
		contested []int
	}{
		"by an earlier roster":       {abandonedTerm - 1, 2, []int{0}},
		"by a later roster":          {abandonedTerm + 1, 2, []int{0}},
		"by the same roster":         {abandonedTerm, 2, nil},
		"only the map has gone back": {abandonedTerm + 1, 0, nil},
	} {
		m := copied.Clone()
		m.BeginEpoch(2)
		for seat := range test.started {
			m.Apply(Update{Voids: true, Starts: &seat})
		}
		move(&m, test.term)
		if got := m.Contested(abandoned.Layout, file); !slices.Equal(got, test.contested) {
			t.Errorf("%s: the shards %v are contested", name, got)
		}
		if m.Merge(abandoned.Layout, file); m.Layout.Supersedes(abandoned.Layout) != (test.contested == nil) {
			t.Errorf("%s: the layout is %+v", name, m.Layout)
		}
	}
}

// Both lines split shard 0, and the child has not restarted since.
func TestAChildThatBothLinesHaveSplitOffIsContested(t *testing.T) {
	file := topology.New(topology.Shape{Shards: 1, Spares: 6, Tiers: []int{1}})
	split := func(m *Map, term uint64, heirs [topology.Replicas]string) {
		birth := reseedNamed(term)
		birth.Roster.Term = term
		m.Apply(Update{Shard: 1, Cut: &Cut{Child: 1, Birth: birth, Heirs: heirs}})
	}
	var copied Map
	copied.BeginEpoch(1)
	abandoned := copied.Clone()
	split(&abandoned, 1, [...]string{"spare-0", "spare-1", "spare-2"})

	for _, heirs := range [][topology.Replicas]string{abandoned.Layout.Seats[1], {"spare-3", "spare-4", "spare-5"}} {
		m := copied.Clone()
		m.BeginEpoch(2)
		for seat := range topology.Replicas {
			m.Apply(Update{Voids: true, Starts: &seat})
		}
		split(&m, 2, heirs)
		if got := m.Contested(abandoned.Layout, file); !slices.Equal(got, []int{1}) {
			t.Errorf("with the heirs %v, the shards %v are contested", heirs, got)
		}
	}
}
