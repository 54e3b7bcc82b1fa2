package status

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"kestrelgrid.example/sluice/internal/base/fault"
	"kestrelgrid.example/sluice/internal/httpapi/params"
	"kestrelgrid.example/sluice/internal/httpapi/respond"
	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/placer"
)

// MapPath is where a query server answers with a Map.
const MapPath = "/api/v1/map"

// A Map says which nodes hold each shard.
type Map struct {
	MapState
	Shards []Seats  `json:"shards"`
	Spares []string `json:"spares"`
}

// Seats are a shard's, as it has last reported them. A learner counts for nothing until it has caught up.
type Seats struct {
	Shard    int      `json:"shard"`
	Voters   []string `json:"voters"`
	Learners []string `json:"learners"`
}

// A MapState says who keeps the map, and whether they can change it.
type MapState struct {
	// Revision rises with every change, and sometimes without one.
	Revision uint64   `json:"revision"`
	Placers  []string `json:"placers"`
	Quorum   bool     `json:"quorum"`
	// Absent lists the placers that have not answered, if there is no quorum.
	Absent []string `json:"absent,omitempty"`
	// Lines is set, and nothing else, if the map has forked.
	Lines []placer.Line `json:"lines,omitempty"`
}

func stateOf(view placer.View) MapState {
	state := MapState{Revision: view.Revision, Placers: view.Placers, Quorum: view.Lack == nil}
	if view.Lack != nil {
		state.Absent = view.Lack.Absent
	}
	return state
}

func (m *MapState) describe() string {
	placers := strings.Join(m.Placers, ", ")
	switch {
	case m.Quorum:
		return "The map has a quorum. Placers: " + placers + "."
	case len(m.Lines) > 0:
		return fmt.Sprintf("Nothing heals or moves, and named tokens are refused, since %v.", &placer.ForkError{Lines: m.Lines})
	case len(m.Absent) == 0:
		return "The map has no quorum, since too many of its disks are empty. Named tokens are refused after 30 s of that. Placers: " + placers + "."
	default:
		return "The map has no quorum, and waits for " + strings.Join(m.Absent, " or ") + ". Named tokens are refused after 30 s of that. Placers: " + placers + "."
	}
}

func (s *Service) serveMap(w http.ResponseWriter, r *http.Request) {
	if err := params.OfURL(r).RefuseUnread(); err != nil {
		respond.Error(w, err)
		return
	}
	err := s.inTurn(r.Context(), func() {
		switch view, err := s.cfg.LookAtMap(r.Context()); {
		case errors.As(err, new(*placer.ForkError)):
			respond.Error(w, fault.New(fault.Unavailable, "%v", err).Because(fault.MapWaits))
		case err != nil:
			respond.Error(w, err)
		case view.Lack != nil: // the copy that was found may be old
			respond.Error(w, fault.New(fault.Unavailable, "%v", view.Lack).Because(fault.MapWaits))
		default:
			writeJSON(w, mapOf(s.cfg.Topology.Snapshot(), view))
		}
	})
	if err != nil {
		respond.Error(w, err)
	}
}

func mapOf(t *topology.Topology, view placer.View) Map {
	m, t := Map{MapState: stateOf(view), Spares: []string{}}, t.With(view.Layout)
	for _, spare := range t.Spares() {
		m.Spares = append(m.Spares, spare.Name)
	}
	for shard := range t.Shards {
		seats := Seats{Shard: shard, Learners: []string{}}
		for seat, node := range t.Replicas(shard) {
			if seat == view.Rows[shard].Mark.Out() {
				seats.Learners = append(seats.Learners, node.Name)
			} else {
				seats.Voters = append(seats.Voters, node.Name)
			}
		}
		if learner := t.Learner(shard); learner != nil {
			seats.Learners = append(seats.Learners, learner.Name)
		}
		m.Shards = append(m.Shards, seats)
	}
	return m
}

// maxNamed is how many nodes a remedy names.
const maxNamed = 6

// remedy names the command that ends a fork of the map, or the waits for nodes which do not answer, if it would end any.
func (c *Cluster) remedy() string {
	if c.Map != nil && len(c.Map.Lines) > 0 {
		return "The map has forked. Keep the copy that the cluster has been using, and not that of nodes which have returned. " +
			"Name its node: sluice override --server URL --all --accept-data-loss --keep-map NODE"
	}
	if c.mayBeCutOff() {
		return "Most roots do not answer, so " + c.Server + " may be the one that is cut off. Ask another root for the status first."
	}
	var gone, freed []string
	byShard := make([][]Node, c.Shards)
	for _, n := range c.Nodes {
		if n.Shard != nil {
			byShard[*n.Shard] = append(byShard[*n.Shard], n)
		}
	}
	for _, replicas := range byShard {
		if absent, ok := lacksOnly(replicas); ok {
			gone = append(gone, absent)
		}
	}
	if len(gone) > 0 {
		freed = append(freed, english.Plural(len(gone), "shard", ""))
	}
	if m := c.Map; m != nil && !m.Quorum {
		isRunning := func(n Node) bool { return n.State != Unreachable && slices.Contains(m.Absent, n.Name) }
		if slices.ContainsFunc(c.Nodes, isRunning) { // an override would refuse
			return ""
		}
		gone, freed = append(gone, m.Absent...), append(freed, "the map")
	}
	if len(gone) == 0 {
		return ""
	}
	gone = slices.Compact(slices.Sorted(slices.Values(gone)))
	if len(gone) > maxNamed {
		gone = append(gone[:maxNamed], fmt.Sprintf("%d more", len(gone)-maxNamed))
	}
	return fmt.Sprintf("Start %s, to free %s with no loss. For nodes that are stopped and gone for good, one command does, "+
		"and gives up what only they had: sluice override --server URL --all --accept-data-loss",
		english.WordSeries(gone, "and"), english.WordSeries(freed, "and"))
}

// lacksOnly returns the one replica that does not answer, if another cannot recover without it.
// A pair that is Blocked takes in the third replica by itself.
func lacksOnly(replicas []Node) (absent string, ok bool) {
	for _, n := range replicas {
		switch {
		case n.State == Blocked, n.State == Unreachable && absent != "":
			return "", false
		case n.State == Unreachable:
			absent = n.Name
		default:
			ok = ok || n.IsBlocked
		}
	}
	return absent, ok && absent != ""
}
