package clustermap

import (
	"fmt"
	"slices"
	"testing"
)

func TestTheMapKnowsTheOrdersSinceAnIDOrSaysThatItDoesNot(t *testing.T) {
	const origin = 1000
	m := Map{Origin: origin}
	require := func(id uint64, count int, wantKnown bool) {
		t.Helper()
		if since, isKnown := m.OrdersSince(id); isKnown != wantKnown || isKnown && len(since) != count {
			t.Errorf("since %d there are %v, known: %v; want %d, known: %v", id, since, isKnown, count, wantKnown)
		}
	}
	require(origin, 0, true)
	m.RecordOrder(RecentOrder{ID: 1})
	require(origin, 1, true)
	require(1, 0, true)

	m.RecentOrders = nil // as in a map that release 94bc2de8 has stored
	require(origin, 0, false)
	require(1, 0, true)

	for id := range uint64(maxRecentOrders) {
		m.RecordOrder(RecentOrder{ID: 2 + id})
	}
	require(1, 0, false)
	require(2, maxRecentOrders-1, true)

	shared := m
	before := slices.Clone(shared.RecentOrders)
	m.RecordOrder(RecentOrder{ID: 500})
	if !slices.EqualFunc(before, shared.RecentOrders, func(a, b RecentOrder) bool { return a.ID == b.ID }) {
		t.Error("recording an order has changed an earlier copy of the map")
	}
}

func TestOnlyOrdersWithACommonSubjectMayUndoEachOther(t *testing.T) {
	var many []string
	for i := range maxSubjects + 1 {
		many = append(many, fmt.Sprint("host ", i))
	}
	for _, c := range []struct {
		a, b []string
		want bool
	}{
		{[]string{"a"}, []string{"b"}, false},
		{[]string{"a", "b"}, []string{"c", "b"}, true},
		{many[1:], []string{"b"}, false},
		{many, []string{"b"}, true},
	} {
		a, b := NewRecentOrder(1, c.a), NewRecentOrder(2, c.b)
		if a.MayUndo(b) != c.want || b.MayUndo(a) != c.want {
			t.Errorf("%v and %v: want %v", c.a, c.b, c.want)
		}
	}
}
