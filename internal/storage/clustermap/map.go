package clustermap

import (
	"maps"
	"slices"

	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/model/token"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// Version is that of the Map's encoding.
const Version = 1

// A Map is the cluster's map. Its JSON is a stored format.
type Map struct {
	Version int
	// Origin is drawn when the map is founded.
	Origin uint64
	// IsOpen says that a shard has reached version 5, which a growth needs.
	IsOpen bool            `json:",omitzero"`
	Rows   map[int]Row     `json:",omitempty"`
	Layout topology.Layout `json:",omitzero"`
	// Drained names the nodes that are to hold no replica, and the query servers that are being removed. None keeps the map.
	Drained []string `json:",omitempty"`
	// Unstarted names the spares that an operator has added, until they introduce themselves. The slice is never changed.
	Unstarted []string `json:",omitempty"`
	// Lost names the machines that were silent when an operator added another to their site. Their replicas are replaced
	// at once, even in a storm, until they answer again. The slice is never changed.
	Lost []string `json:",omitempty"`
	// Holds has the time, in milliseconds, until which each host's replicas are not replaced.
	Holds  map[string]int64 `json:",omitempty"`
	Tokens token.Set        `json:",omitempty"`
	// LastOrder is drawn anew for each order of an operator, so that a late copy of an earlier one can be refused.
	LastOrder uint64 `json:",omitzero"`
	// RecentOrders ends with that order. The slice is never changed.
	RecentOrders []RecentOrder `json:",omitempty"`
}

// Clone returns a copy that may be changed. Relayout copies the Layout, and Union the Tokens.
func (m Map) Clone() Map {
	m.Rows, m.Drained, m.Holds = maps.Clone(m.Rows), slices.Clone(m.Drained), maps.Clone(m.Holds)
	return m
}

// Out returns the seat that the shard has last reported to be out, or logid.None.
func (m *Map) Out(shard int) int {
	if row, ok := m.Rows[shard]; ok {
		return row.Mark.Out()
	}
	return logid.None
}

// An Update is what a node asks to have changed in the map. Repeating one is harmless.
type Update struct {
	// Shard is the one whose row Voids, Report, Record, Appoints and Lineage change.
	Shard int
	// Voids raises the row's revision.
	Voids bool
	// Starts, with Voids, is the seat of a voter that is starting on a disk with data.
	Starts   *int
	Report   *Report
	Record   *Record
	Appoints *Appointing
	// Lineage raises the row's.
	Lineage Lineage
	Cut     *Cut
	// Spare is one that may be new to the cluster.
	Spare *topology.Node
}

// Apply makes an update's changes.
func (m *Map) Apply(u Update) {
	if u.Spare != nil {
		m.admit(u.Spare)
	}
	if u.Cut != nil {
		m.recordCut(*u.Cut)
	}
	if !u.Voids && u.Report == nil && u.Record == nil && u.Appoints == nil && u.Lineage == (Lineage{}) {
		return
	}
	row := m.Rows[u.Shard]
	if u.Voids {
		row.Revision++
	}
	if u.Starts != nil {
		row.StartedIn[*u.Starts] = m.Layout.Epoch
	}
	if u.Report != nil && !row.Founding.Excludes(u.Report.History.Founding) {
		row.report(*u.Report)
		m.IsOpen = true // only version 5 reports
	}
	if u.Record != nil && row.admits(*u.Record) {
		row.record(*u.Record)
		for seat := range row.StartedIn {
			row.StartedIn[seat] = m.Layout.Epoch
		}
		// A reseed is of version 5, and its roster is never reported.
		m.IsOpen = true
		if _, hasMoved := m.Layout.SeatedAt[u.Shard]; hasMoved { // a reseed's seats hold, whatever its term
			m.Relayout(func(l *topology.Layout) { l.SeatedAt[u.Shard] = row.seating(l) })
		}
	}
	if u.Appoints != nil {
		row.appoint(*u.Appoints)
	}
	row.Lineage = row.Lineage.With(u.Lineage)
	m.setRow(u.Shard, row)
}

func (m *Map) setRow(shard int, row Row) {
	if m.Rows == nil {
		m.Rows = map[int]Row{}
	}
	m.Rows[shard] = row
}
