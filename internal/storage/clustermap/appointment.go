package clustermap

import (
	"slices"

	"kestrelgrid.example/sluice/internal/model/logid"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// maxAppointments is what a row keeps: those of three voters and a learner, and of two nodes that may yet return.
const maxAppointments = 6

// An Appointment names the notaries of one node's replica. See package notary.
type Appointment struct {
	Node logid.NodeID
	// ID is drawn anew whenever the notaries change. They keep a record for each.
	ID uint64
	// Process is a random number that the node's latest process has drawn, and Epoch counts its processes.
	Process, Epoch uint64
	Notaries       []string `json:",omitempty"`
}

// An Appointing is a process's request about its appointment. If the row has none for the node, it makes one.
type Appointing struct {
	Node    logid.NodeID
	Process uint64
	// Claims makes the node's appointment that of this process, and leaves its notaries as they are.
	Claims bool `json:",omitzero"`
	// Replaces is the ID of an appointment that is to give way, if it is still this process's.
	Replaces uint64 `json:",omitzero"`
	// ID and Notaries are those of the new appointment, if one is made.
	ID       uint64
	Notaries []string `json:",omitempty"`
}

// AppointmentOf returns a node's appointment, or the zero one.
func (r *Row) AppointmentOf(node logid.NodeID) Appointment {
	for _, a := range r.Appointments {
		if a.Node == node {
			return a
		}
	}
	return Appointment{}
}

// appoint replaces the row's slice, which other copies of the map share.
func (r *Row) appoint(req Appointing) {
	a := r.AppointmentOf(req.Node)
	switch {
	case a.ID == 0:
		a = Appointment{Node: req.Node, ID: req.ID, Process: req.Process, Epoch: 1, Notaries: req.Notaries}
	case a.Process != req.Process && req.Claims:
		a.Process, a.Epoch = req.Process, a.Epoch+1
	case a.Process == req.Process && a.ID == req.Replaces:
		a.ID, a.Notaries = req.ID, req.Notaries
	default:
		return
	}
	others := slices.DeleteFunc(slices.Clone(r.Appointments), func(other Appointment) bool { return other.Node == req.Node })
	if len(others) >= maxAppointments { // the oldest without a seat goes; its node can then prove nothing, which is safe
		oldest := slices.IndexFunc(others, func(other Appointment) bool { return !slices.Contains(r.Mark.Nodes[:], other.Node) })
		others = slices.Delete(others, oldest, oldest+1)
	}
	others = append(others, a)
	r.Appointments = others
}

// ForgetAppointments is for a map that may have lost changes. Its appointments might name notaries that have been replaced.
// The replicas hear of that by the layout, which gets rebuild as its Rebuild.
func (m *Map) ForgetAppointments(rebuild uint64) {
	if rebuild != m.Layout.Rebuild {
		m.Relayout(func(l *topology.Layout) { l.Rebuild = rebuild })
	}
	for shard, row := range m.Rows {
		row.Appointments = nil
		m.Rows[shard] = row
	}
}
