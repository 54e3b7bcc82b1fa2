package placer

import (
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/replica/raft"
)

var first, second, third = raft.NewHistoryID(1), raft.NewHistoryID(2), raft.NewHistoryID(3)

// reseed returns the record of a history that continues its parent through an index.
func reseed(revision uint64, id, parent raft.HistoryID, through uint64, abandons ...raft.HistoryID) Request {
	r := raft.Reseed{History: raft.History{ID: id}, Through: through, Roster: raft.Roster{Term: 100 * (revision + 1), Index: through + 1}}
	return Request{Record: &Record{Revision: revision, Reseed: r, Parent: parent, Abandons: abandons}}
}

func lossless(req Request) Request {
	req.Record.Reseed.Lossless = true
	return req
}

func report(id raft.HistoryID, term, index uint64) Request {
	return Request{Report: &Report{History: raft.History{ID: id}, Roster: raft.Roster{Term: term, Index: index}}}
}

func TestTheRulesOfARow(t *testing.T) {
	type ancestors = []raft.Ancestor
	voids, voidingReport := Request{Voids: true}, report(0, 1, 5)
	voidingReport.Voids = true
	for name, test := range map[string]struct {
		requests  []Request
		current   raft.HistoryID
		mark      uint64
		ancestors ancestors
	}{
		"the mark only rises":      {requests: []Request{report(0, 2, 9), report(0, 1, 5)}, mark: 9},
		"old disks report in vain": {requests: []Request{report(0, 1, 9), report(0, 2, 5)}, mark: 9},
		"a record begins a history": {
			[]Request{report(0, 1, 5), reseed(0, first, 0, 7)}, first, 8, ancestors{{ID: 0, Through: 7}}},
		"a question voids a record":            {requests: []Request{voids, reseed(0, first, 0, 7)}},
		"so does one that comes with a report": {requests: []Request{voidingReport, reseed(0, first, 0, 7)}, mark: 5},
		"of two rivals the first is recorded": {
			[]Request{reseed(0, first, 0, 7), reseed(0, second, 0, 9)}, first, 8, ancestors{{ID: 0, Through: 7}}},
		"a repeated record leaves the mark": {
			[]Request{reseed(0, first, 0, 7), report(first, 101, 20), reseed(0, first, 0, 7)}, first, 20, ancestors{{ID: 0, Through: 7}}},
		"an earlier history reports in vain": {
			[]Request{reseed(0, first, 0, 7), report(0, 999, 20)}, first, 8, ancestors{{ID: 0, Through: 7}}},
		"a grandparent is continued no further than by its child": {
			[]Request{reseed(0, first, 0, 7), reseed(1, second, first, 30)},
			second, 31, ancestors{{ID: first, Through: 30}, {ID: 0, Through: 7}}},
		"nor further than that child is": {
			[]Request{reseed(0, first, 0, 7), reseed(1, second, first, 3)},
			second, 4, ancestors{{ID: first, Through: 3}, {ID: 0, Through: 3}}},
		"a seed of an earlier history gives up the later ones": {
			[]Request{reseed(0, first, 0, 7), reseed(1, second, 0, 9, third)},
			second, 10, ancestors{{ID: 0, Through: 9}, {ID: third}, {ID: first}}},
		"a history has all of a grandparent if neither reseed has lost anything": {
			[]Request{lossless(reseed(0, first, 0, 7)), lossless(reseed(1, second, first, 30))},
			second, 31, ancestors{{ID: first, Through: 30, Lossless: true}, {ID: 0, Through: 7, Lossless: true}}},
		"not if the first has": {
			[]Request{reseed(0, first, 0, 7), lossless(reseed(1, second, first, 30))},
			second, 31, ancestors{{ID: first, Through: 30, Lossless: true}, {ID: 0, Through: 7}}},
		"nor if the second has": {
			[]Request{lossless(reseed(0, first, 0, 7)), reseed(1, second, first, 30)},
			second, 31, ancestors{{ID: first, Through: 30}, {ID: 0, Through: 7}}},
		"a report shows that the map has forgotten a reseed": {
			[]Request{reseed(0, first, 0, 7), report(second, 500, 40)}, second, 40, ancestors{{ID: first}, {ID: 0}}},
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

func TestARequestChangesOnlyItsOwnRow(t *testing.T) {
	var m Map
	m.Apply(Request{Shard: 1})
	m.Apply(Request{Shard: 2, Voids: true})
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
	seated := func(founding raft.Founding, index uint64) *Report {
		roster := raft.Roster{Term: 200, Index: index, Founding: founding}
		for seat, founder := range file.Replicas(0) {
			roster.Nodes[seat] = raft.NodeID(founder.ID())
		}
		return &Report{raft.History{Founding: founding}, roster}
	}
	reseeded := func(givesUp ...raft.Founding) *Record {
		r := raft.Reseed{History: raft.History{ID: first, Founding: falseFounding}, Roster: seated(falseFounding, 20).Roster}
		return &Record{Revision: 1, Reseed: r, GivesUp: givesUp}
	}
	for name, test := range map[string]struct {
		req  Request
		want string
	}{
		"a shorter log of another founding": {Request{Report: seated(falseFounding, 2)}, "spare-0"},
		"a longer one":                      {Request{Report: seated(falseFounding, 20)}, "spare-0"},
		"its reseed":                        {Request{Record: reseeded()}, "spare-0"},
		"an operator's choice":              {Request{Record: reseeded(trueFounding)}, "storage-0-a"},
		"a true move back":                  {Request{Report: seated(trueFounding, 20)}, "storage-0-a"},
	} {
		var m Map
		m.catchUp(moved.Layout)
		m.Apply(test.req)
		if m.followMarks(file); m.Layout.Seats[0][0] != test.want {
			t.Errorf("after %s, the seats are %v", name, m.Layout.Seats[0])
		}
	}
}

func TestASeatThatIsOutGoesToNoNodeOfAnotherShard(t *testing.T) {
	file := topology.New(topology.Shape{Shards: 2, Spares: 1, Tiers: []int{1}})
	var m Map
	m.Relayout(func(l *topology.Layout) { l.Seats[1] = [...]string{"spare-0", "storage-1-b", "storage-1-c"} })
	roster := raft.Roster{Term: 1, Index: 5, Seat: 0}
	for seat, name := range []string{"spare-0", "storage-0-b", "storage-0-c"} {
		roster.Nodes[seat] = raft.NodeID(file.Node(name).ID())
	}
	m.Apply(Request{Report: &Report{Roster: roster}})
	if m.followMarks(file); m.Layout.Seats[0][0] == "spare-0" {
		t.Errorf("the seats are %v", m.Layout.Seats)
	}
}
