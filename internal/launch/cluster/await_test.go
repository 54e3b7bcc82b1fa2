package cluster

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestNodesAreProbedTogetherAndAwaitedInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		nodes := make([]Node, 3*probesAtOnce)
		for i := range nodes {
			nodes[i].PID = i
		}
		unready := []int{1, 2, len(nodes) - 1}
		probe := func(_ context.Context, n Node) error {
			if time.Sleep(time.Second); slices.Contains(unready, n.PID) {
				return errors.New("catching up")
			}
			return nil
		}
		began := time.Now()
		var got []int
		for n, err := range failing(t.Context(), nodes, probe) {
			if err == nil {
				t.Errorf("node %d has failed without a reason", n.PID)
			}
			got = append(got, n.PID)
		}
		if took := time.Since(began); !slices.Equal(got, unready) || took != 3*time.Second {
			t.Errorf("after %v, %v have failed; want %v after 3s", took, got, unready)
		}
	})
}
