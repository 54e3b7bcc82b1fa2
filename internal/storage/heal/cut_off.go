package heal

import (
	"cmp"
	"slices"
	"time"

	"kestrelgrid.example/sluice/internal/model/topology"
)

// cutOffs is what the scheduler remembers of learners and heirs that answer, but cannot get to their seats.
type cutOffs struct {
	// since holds when each began to be so.
	since map[string]time.Time
	// failed holds when each was last so for longer than cutOffPatience.
	failed map[string]time.Time
}

func cutOffPatience(t *topology.Topology) time.Duration {
	return min(cmp.Or(t.HealAfter, DefaultAfter), learnerPatience) + linkPatience
}

// note takes in the answers of one look, and completes its sightings.
func (c *cutOffs) note(t *topology.Topology, answers map[string]Standing, seen map[string]Sighting) {
	since, now := map[string]time.Time{}, time.Now()
	for _, name := range findCutOff(t, answers) {
		if since[name] = cmp.Or(c.since[name], now); now.Sub(since[name]) > cutOffPatience(t) {
			c.failed[name] = now
		}
	}
	c.since = since
	for name, sighting := range seen {
		sighting.CutOffFor, sighting.FailedAt = now.Sub(cmp.Or(since[name], now)), c.failed[name]
		seen[name] = sighting
	}
}

func findCutOff(t *topology.Topology, answers map[string]Standing) (names []string) {
	for shard, l := range t.Layout().Learners {
		if isLearnerCutOff(l, t.Replicas(shard), answers) {
			names = append(names, l.Node)
		}
	}
	for child, heirs := range t.Layout().Heirs {
		for _, name := range heirs {
			if parent := t.Parent(child); parent < t.Shards && isHeirCutOff(name, t.Replicas(parent), answers) {
				names = append(names, name)
			}
		}
	}
	return names
}

// isLearnerCutOff takes the learner's own word only while both its peers answer. Otherwise no spare would do better.
func isLearnerCutOff(l topology.Learner, voters [topology.Replicas]*topology.Node, answers map[string]Standing) bool {
	peersAnswer := true
	for seat, n := range voters {
		voter, hasAnswered := answers[n.Name]
		if voter.HasCutOffLearner {
			return true
		}
		peersAnswer = peersAnswer && (hasAnswered || seat == l.Seat)
	}
	return peersAnswer && (answers[l.Node].isSpare() || answers[l.Node].Unreached != "")
}

// isHeirCutOff reports whether some replicas of the parent work, and the heir has yet to begin or none of them reaches it.
func isHeirCutOff(name string, parent [topology.Replicas]*topology.Node, answers map[string]Standing) bool {
	working := slices.DeleteFunc(parent[:], func(n *topology.Node) bool { return answers[n.Name].Holds == nil })
	isReached := slices.ContainsFunc(working, func(n *topology.Node) bool { return answers[n.Name].Unreached != name })
	return len(working) > 0 && answers[name].Holds != nil && (answers[name].isSpare() || !isReached)
}

func (s Standing) isSpare() bool { return s.Holds != nil && *s.Holds == topology.NoSeat }
