package healing_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
)

// A learner becomes a voter only once both its peers can call it back. Here one of them starts with a topology that
// lacks the learner's machine, and takes the learner's first call before it hears of that machine.
func TestADrainEndsIfAPeerMeetsTheLearnerBeforeItKnowsOfIt(t *testing.T) {
	const drained, peer, third = "storage-1-a", "storage-1-b", "storage-1-c"
	s := newSite(t, "--shards", "2")
	c, machineOf := s.machines[loopback(2)], map[string]*e2e.Cluster{}
	for _, m := range s.machines {
		m.AwaitReady()
		for _, n := range m.State().Nodes {
			machineOf[n.Name] = m
		}
	}
	others := func(do func(m *e2e.Cluster, name string)) {
		for name, m := range machineOf {
			if name != peer {
				do(m, name)
			}
		}
	}

	for _, name := range []string{drained, peer, third} { // so that none is fenced, and none hears of the new machine
		machineOf[name].Pause(name)
	}
	s.add(c.URL, loopback(9), "--nodes", "1")
	drain, ended := e2e.Command(t, "drain", drained, "--server", c.URL), make(chan e2e.Outcome, 1)
	go func() { ended <- e2e.Finish(t, drain) }()
	e2e.Eventually(t, func() error {
		if said := e2e.Run(t, "status", "--server", c.URL).Stdout; !strings.Contains(said, "is to take a seat") {
			return errors.New("the spare is no learner yet:\n" + said)
		}
		return nil
	})

	machineOf[peer].Kill(peer)
	others((*e2e.Cluster).Pause) // they could tell the peer of the new machine
	machineOf[peer].Start(peer)
	time.Sleep(4 * time.Second) // in which the learner calls it
	others((*e2e.Cluster).Resume)

	e2e.Eventually(t, func() error {
		if len(ended) == 0 {
			return errors.New("the drain has not ended")
		}
		return nil
	})
	(<-ended).Succeeded()
}
