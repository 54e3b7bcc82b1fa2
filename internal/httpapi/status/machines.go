package status

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
	"kestrelgrid.example/sluice/internal/storage/clustermap"
)

// A Machine is a host of storage nodes.
type Machine struct {
	Host string `json:"host"`
	Rack string `json:"rack,omitempty"`
	// These count its storage nodes. Unreachable and Drained ones are also among the first three.
	Replicas    int `json:"replicas"`
	Learners    int `json:"learners"`
	Spares      int `json:"spares"`
	Unreachable int `json:"unreachable"`
	Drained     int `json:"drained"`
	// State says all that is unusual in a few words.
	State string `json:"state"`
	// HeldUntil is set while its replicas are not replaced.
	HeldUntil *time.Time `json:"held_until,omitempty"`
}

const machineUp = "up"

func (m Machine) isSilent() bool { return m.Unreachable == m.Replicas+m.Learners+m.Spares }

// SilentHosts returns the machines on which no storage node has answered.
func (c *Cluster) SilentHosts() (hosts []string) {
	for _, m := range c.Machines {
		if m.isSilent() {
			hosts = append(hosts, m.Host)
		}
	}
	return hosts
}

func (m Machine) describe() string {
	var words []string
	for _, some := range []struct {
		count int
		state string
	}{{m.Unreachable, string(Unreachable)}, {m.Drained, "drained"}} {
		if all := m.Replicas + m.Learners + m.Spares; some.count == all {
			words = append(words, some.state)
		} else if some.count > 0 {
			words = append(words, fmt.Sprintf("%d of %d %s", some.count, all, some.state))
		}
	}
	if m.HeldUntil != nil {
		words = append(words, "held until "+m.HeldUntil.Format(time.RFC3339))
	}
	if len(words) == 0 {
		return machineUp
	}
	return strings.Join(words, ", ")
}

// A Copy is a replica that is being made on a spare.
type Copy struct {
	Shard    int    `json:"shard"`
	Replaces string `json:"replaces"`
	Learner  string `json:"learner"`
	// Progress is the learner's state.
	Progress string `json:"progress"`
}

// addMachines fills in the machines and the copies.
func (c *Cluster) addMachines(t *topology.Topology, m *clustermap.Map, now time.Time) {
	states, places := map[string]Node{}, map[string]int{}
	for _, n := range c.Nodes {
		states[n.Name] = n
	}
	for _, n := range t.Nodes {
		if n.Role != topology.Storage {
			continue
		}
		if _, isKnown := places[n.Host()]; !isKnown {
			places[n.Host()], c.Machines = len(c.Machines), append(c.Machines, Machine{Host: n.Host(), Rack: n.Rack})
		}
		machine := &c.Machines[places[n.Host()]]
		switch {
		case n.IsSpare():
			machine.Spares++
		case n.Is(t.Learner(n.Shard)):
			machine.Learners++
			c.Copies = append(c.Copies, Copy{n.Shard, t.Replicas(n.Shard)[n.Replica].Name, n.Name, states[n.Name].Describe()})
		case t.IsHeir(n):
			machine.Learners++
			c.Copies = append(c.Copies, Copy{n.Shard, fmt.Sprint("half of shard ", t.Parent(n.Shard)), n.Name, states[n.Name].Describe()})
		default:
			machine.Replicas++
		}
		if states[n.Name].State == Unreachable {
			machine.Unreachable++
		}
		if slices.Contains(m.Drained, n.Name) {
			machine.Drained++
		}
		if until := time.UnixMilli(m.Holds[n.Host()]).UTC(); until.After(now) {
			machine.HeldUntil = &until
		}
		machine.State = machine.describe()
	}
	slices.SortStableFunc(c.Copies, func(a, b Copy) int { return a.Shard - b.Shard })
	if goal := t.Layout().Goal; goal > t.Shards {
		c.GrowsTo = goal
	}
}

func (c *Cluster) copyRows() (rows [][]string) {
	for _, copying := range c.Copies {
		rows = append(rows, []string{strconv.Itoa(copying.Shard), copying.Replaces, copying.Learner, copying.Progress})
	}
	return rows
}

// machineRows leaves out the machines that are up, and the only one of a trial.
func (c *Cluster) machineRows() (rows [][]string) {
	for _, m := range c.Machines {
		if m.State != machineUp && len(c.Machines) > 1 {
			rows = append(rows, []string{m.Host, cmp.Or(m.Rack, "-"), strconv.Itoa(m.Replicas), strconv.Itoa(m.Spares), m.State})
		}
	}
	return rows
}

// isOnSilentMachine reports whether one of machineRows says all there is to say of a node.
func (c *Cluster) isOnSilentMachine(n Node) bool {
	return n.State == Unreachable && len(c.Machines) > 1 && slices.ContainsFunc(c.Machines, func(m Machine) bool {
		return m.Host == n.Host && m.isSilent()
	})
}
