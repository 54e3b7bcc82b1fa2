package replicas_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"kestrelgrid.example/sluice/client"
	"kestrelgrid.example/sluice/internal/dev/e2e"
)

func TestStatusCheckFailsWhileReadyReplicasTakeNoWrites(t *testing.T) {
	t.Parallel()
	c := upOneShard(t)
	var fillers []string
	for _, name := range []string{replicaA, replicaB} {
		fillers = append(fillers, filepath.Join(moveToOwnDisk(t, c, name), "filler"))
	}
	c.Sluice("status", "--check").Succeeded()
	for _, filler := range fillers {
		fillDisk(t, filler)
	}
	writer, err := client.New(client.Config{Servers: []string{c.URL}, RetryFor: 1})
	must(t, err)
	defer writer.Close()
	s := client.Series{Labels: map[string]string{"__name__": "up"}, Timestamps: make([]int64, 20_000), Values: make([]float64, 20_000)}
	var at int64
	e2e.Eventually(t, func() error {
		for i := range s.Timestamps {
			at++
			s.Timestamps[i], s.Values[i] = at, 1/float64(at)
		}
		if writer.Write(t.Context(), s) == nil {
			return errors.New("writes are still saved")
		}
		return nil
	})
	c.AwaitReady()
	c.Sluice("status", "--check").Exited(1, "shards [0] take no writes")

	for _, filler := range fillers {
		must(t, os.Remove(filler))
	}
	e2e.Eventually(t, func() error {
		if out := c.Sluice("status", "--check"); out.Status != 0 {
			return errors.New(out.Stderr)
		}
		return nil
	})
}
