package clustermap

import (
	"cmp"
	"hash/crc32"
	"slices"
)

const (
	// maxRecentOrders is how many orders the map remembers. A ticket that is older only has to be renewed.
	maxRecentOrders = 128
	// maxSubjects is how many subjects the map remembers of one order. An order with more counts as being about everything.
	maxSubjects = 16
)

// A RecentOrder is what the map remembers of an operator's order, so that a late copy of an earlier order cannot undo it.
// Orders about different subjects, such as two machines, cannot undo each other, and so may run side by side.
//
// A map that an earlier release has stored may lack these records, and have only LastOrder.
// Any order since an ID that has no record therefore counts as being about everything.
type RecentOrder struct {
	ID uint64
	// Subjects are checksums of what the order was about. None means everything.
	Subjects []uint32 `json:",omitempty"`
}

// NewRecentOrder returns the record of an order about the given subjects.
func NewRecentOrder(id uint64, subjects []string) RecentOrder {
	order := RecentOrder{ID: id}
	if subjects = slices.Compact(slices.Sorted(slices.Values(subjects))); len(subjects) <= maxSubjects {
		for _, subject := range subjects {
			order.Subjects = append(order.Subjects, crc32.ChecksumIEEE([]byte(subject)))
		}
	}
	return order
}

// MayUndo reports whether two orders may have a subject in common.
func (o RecentOrder) MayUndo(other RecentOrder) bool {
	isShared := func(subject uint32) bool { return slices.Contains(other.Subjects, subject) }
	return len(o.Subjects) == 0 || len(other.Subjects) == 0 || slices.ContainsFunc(o.Subjects, isShared)
}

// LastOrderID returns the ID of the last order. Before the first, the map's Origin stands in for it.
func (m *Map) LastOrderID() uint64 { return cmp.Or(m.LastOrder, m.Origin) }

// OrdersSince returns the orders that have followed the one with an ID, unless the map no longer knows them all.
func (m *Map) OrdersSince(id uint64) (_ []RecentOrder, isKnown bool) {
	orders := m.recentOrders()
	i := slices.IndexFunc(orders, func(o RecentOrder) bool { return o.ID == id })
	return orders[i+1:], i >= 0
}

// RecordOrder makes an order the last. Its ID must be new.
func (m *Map) RecordOrder(order RecentOrder) {
	orders := m.recentOrders()
	m.LastOrder, m.RecentOrders = order.ID, append(slices.Clip(orders[max(0, len(orders)+1-maxRecentOrders):]), order)
}

// recentOrders returns orders without a gap that end with the last one.
func (m *Map) recentOrders() []RecentOrder {
	if n := len(m.RecentOrders); n > 0 && m.RecentOrders[n-1].ID == m.LastOrderID() {
		return m.RecentOrders
	}
	return []RecentOrder{{ID: m.LastOrderID()}}
}
