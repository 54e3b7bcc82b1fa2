package clustermap

import (
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/model/topology"
)

var first, second, third = logid.NewHistoryID(1), logid.NewHistoryID(2), logid.NewHistoryID(3)

// reseed returns the record of a history that continues its parent through an index.
func reseed(revision uint64, id, parent logid.HistoryID, through uint64, abandons ...logid.HistoryID) Update {
	r := logid.Reseed{History: logid.History{ID: id}, Through: through, Roster: logid.Roster{Term: 100 * (revision + 1), Index: through + 1}}
	return Update{Record: &Record{Revision: revision, Reseed: r, Parent: parent, Abandons: abandons}}
}

func lossless(req Update) Update {
	req.Record.Reseed.Lossless = true
	return req
}

func report(id logid.HistoryID, term, index uint64) Update {
	return Update{Report: &Report{History: logid.History{ID: id}, Roster: logid.Roster{Term: term, Index: index}}}
}

func TestTheRulesOfARow(t *testing.T) {
	type ancestors = []logid.Ancestor
	voids, voidingReport := Update{Voids: true}, report(0, 1, 5)
	voidingReport.Voids = true
	for name, test := range map[string]struct {
		requests  []Update
		current   logid.HistoryID
		mark      uint64
		ancestors ancestors
	}{
		"the mark only rises":      {requests: []Update{report(0, 2, 9), report(0, 1, 5)}, mark: 9},
		"old disks report in vain": {requests: []Update{report(0, 1, 9), report(0, 2, 5)}, mark: 9},
		"a record begins a history": {
			[]Update{report(0, 1, 5), reseed(0, first, 0, 7)}, first, 8, ancestors{{ID: 0, Through: 7}}},
		"a question voids a record":            {requests: []Update{voids, reseed(0, first, 0, 7)}},
		"so does one that comes with a report": {requests: []Update{voidingReport, reseed(0, first, 0, 7)}, mark: 5},
		"of two rivals the first is recorded": {
			[]Update{reseed(0, first, 0, 7), reseed(0, second, 0, 9)}, first, 8, ancestors{{ID: 0, Through: 7}}},
		"a repeated record leaves the mark": {
			[]Update{reseed(0, first, 0, 7), report(first, 101, 20), reseed(0, first, 0, 7)}, first, 20, ancestors{{ID: 0, Through: 7}}},
		"an earlier history reports in vain": {
			[]Update{reseed(0, first, 0, 7), report(0, 999, 20)}, first, 8, ancestors{{ID: 0, Through: 7}}},
		"a grandparent is continued no further than by its child": {
			[]Update{reseed(0, first, 0, 7), reseed(1, second, first, 30)},
			second, 31, ancestors{{ID: first, Through: 30}, {ID: 0, Through: 7}}},
		"nor further than that child is": {
			[]Update{reseed(0, first, 0, 7), reseed(1, second, first, 3)},
			second, 4, ancestors{{ID: first, Through: 3}, {ID: 0, Through: 3}}},
		"a seed of an earlier history gives up the later ones": {
			[]Update{reseed(0, first, 0, 7), reseed(1, second, 0, 9, third)},
			second, 10, ancestors{{ID: 0, Through: 9}, {ID: third}, {ID: first}}},
		"a history has all of a grandparent if neither reseed has lost anything": {
			[]Update{lossless(reseed(0, first, 0, 7)), lossless(reseed(1, second, first, 30))},
			second, 31, ancestors{{ID: first, Through: 30, Lossless: true}, {ID: 0, Through: 7, Lossless: true}}},
		"not if the first has": {
			[]Update{reseed(0, first, 0, 7), lossless(reseed(1, second, first, 30))},
			second, 31, ancestors{{ID: first, Through: 30, Lossless: true}, {ID: 0, Through: 7}}},
		"nor if the second has": {
			[]Update{lossless(reseed(0, first, 0, 7)), reseed(1, second, first, 30)},
			second, 31, ancestors{{ID: first, Through: 30}, {ID: 0, Through: 7}}},
		"a report shows that the map has forgotten a reseed": {
			[]Update{reseed(0, first, 0, 7), report(second, 500, 40)}, second, 40, ancestors{{ID: first}, {ID: 0}}},
	} {
		var m Map
		for _, req := range test.requests {
			m.Apply(req)
		}
		if row := m.Rows[0]; row.Reseed.History.ID != test.current || row.Mark.Index != test.mark || !slices.Equal(row.Ancestors, test.ancestors) {
			t.Errorf("%s: the row is %+v", name, row)
		}
	}
}

func TestAnUpdateChangesOnlyItsOwnRow(t *testing.T) {
	var m Map
	m.Apply(Update{Shard: 1})
	m.Apply(Update{Shard: 2, Voids: true})
	if len(m.Rows) != 1 || m.Rows[2].Revision != 1 {
		t.Errorf("the rows are %+v", m.Rows)
	}
}

const trueFounding, falseFounding = 7, 8

// A rebuilt map has the layout, but no marks. Founders that were formatted again draw their terms anew.
func TestARebuiltMapSeatsNoFormattedFoundersWithALongerLog(t *testing.T) {
	file := topology.New(topology.Shape{Shards: 1, Spares: 3, Tiers: []int{1}})
	var moved Map
	moved.Relayout(func(l *topology.Layout) {
		l.Seats[0], l.SeatedAt[0] = [...]string{"spare-0", "spare-1", "spare-2"}, topology.Seating{Founding: trueFounding, Term: 100, Index: 14}
	})
	seated := func(founding logid.Founding, index uint64) *Report {
		roster := logid.Roster{Term: 200, Index: index, Founding: founding}
		for seat, founder := range file.Replicas(0) {
			roster.Nodes[seat] = logid.NodeID(founder.ID())
		}
		return &Report{logid.History{Founding: founding}, roster}
	}
	reseeded := func(givesUp ...logid.Founding) *Record {
		r := logid.Reseed{History: logid.History{ID: first, Founding: falseFounding}, Roster: seated(falseFounding, 20).Roster}
		return &Record{Revision: 1, Reseed: r, GivesUp: givesUp}
	}
	for name, test := range map[string]struct {
		req  Update
		want string
	}{
		"a shorter log of another founding": {Update{Report: seated(falseFounding, 2)}, "spare-0"},
		"a longer one":                      {Update{Report: seated(falseFounding, 20)}, "spare-0"},
		"its reseed":                        {Update{Record: reseeded()}, "spare-0"},
		"an operator's choice":              {Update{Record: reseeded(trueFounding)}, "storage-0-a"},
		"a true move back":                  {Update{Report: seated(trueFounding, 20)}, "storage-0-a"},
	} {
		var m Map
		m.CatchUp(moved.Layout)
		m.Apply(test.req)
		if m.FollowMarks(file); m.Layout.Seats[0][0] != test.want {
			t.Errorf("after %s, the seats are %v", name, m.Layout.Seats[0])
		}
	}
}

func TestASeatThatIsOutGoesToNoNodeOfAnotherShard(t *testing.T) {
	file := topology.New(topology.Shape{Shards: 2, Spares: 1, Tiers: []int{1}})
	var m Map
	m.Relayout(func(l *topology.Layout) { l.Seats[1] = [...]string{"spare-0", "storage-1-b", "storage-1-c"} })
	roster := logid.Roster{Term: 1, Index: 5, Seat: 0}
	for seat, name := range []string{"spare-0", "storage-0-b", "storage-0-c"} {
		roster.Nodes[seat] = logid.NodeID(file.Node(name).ID())
	}
	m.Apply(Update{Report: &Report{Roster: roster}})
	if m.FollowMarks(file); m.Layout.Seats[0][0] == "spare-0" {
		t.Errorf("the seats are %v", m.Layout.Seats)
	}
}

// A map goes back to before a spare has stood in, and cancels that spare's copy. It so uses a revision a second time.
func TestAMapTakesTheLaterSeatsOfAnotherLayoutWithItsRevision(t *testing.T) {
	file := topology.New(topology.Shape{Shards: 1, Spares: 1, Tiers: []int{1}})
	var roster logid.Roster
	for seat, node := range file.Replicas(0) {
		roster.Nodes[seat] = logid.NodeID(node.ID())
	}
	roster.Term, roster.Index = 1, 5
	var m Map
	m.Apply(Update{Report: &Report{Roster: roster}})
	forgotten := m.Clone()
	forgotten.Relayout(func(l *topology.Layout) {
		l.Seats[0], l.SeatedAt[0] = [...]string{"storage-0-a", "storage-0-b", "spare-0"}, topology.Seating{Term: 2, Index: 9}
	})
	m.Relayout(func(l *topology.Layout) { delete(l.Learners, 0) })
	twin := m.Layout

	if forgotten.IsBehind(twin) {
		t.Error("the earlier seats pass for the later ones")
	}
	m.CatchUp(forgotten.Layout)
	if m.FollowMarks(file.With(forgotten.Layout)); m.Layout.Seats[0][2] != "spare-0" || !m.Layout.Supersedes(twin) {
		t.Errorf("revision %d has the seats %v", m.Layout.Revision, m.Layout.Seats)
	}
}
