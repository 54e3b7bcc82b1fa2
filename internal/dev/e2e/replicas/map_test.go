package replicas_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/httpapi/status"
)

// askMap returns the answer's status too.
func askMap(t *testing.T, c *e2e.Cluster) (m status.Map, code int) {
	t.Helper()
	response, err := c.HTTP.Get(c.URL + status.MapPath)
	if err == nil {
		defer response.Body.Close()
		err = json.NewDecoder(response.Body).Decode(&m)
	}
	if err != nil {
		t.Fatal(err)
	}
	return m, response.StatusCode
}

// awaitVoters waits until the map has these for the first shard, and returns it.
func awaitVoters(t *testing.T, c *e2e.Cluster, voters ...string) (m status.Map) {
	t.Helper()
	e2e.Eventually(t, func() error {
		if m, _ = askMap(t, c); len(m.Shards) == 0 || !slices.Equal(m.Shards[0].Voters, voters) {
			return fmt.Errorf("the map is %+v", m)
		}
		return nil
	})
	return m
}

func awaitStatus(t *testing.T, c *e2e.Cluster, texts ...string) {
	t.Helper()
	e2e.Eventually(t, func() error {
		said := c.Sluice("status").Succeeded().Stdout
		if i := slices.IndexFunc(texts, func(text string) bool { return !strings.Contains(said, text) }); i >= 0 {
			return fmt.Errorf("no %q in:\n%s", texts[i], said)
		}
		return nil
	})
}

func awaitGauge(t *testing.T, c *e2e.Cluster, name, gauge string, want float64) {
	t.Helper()
	e2e.Eventually(t, func() error {
		if got := c.Metric(name, gauge); got != want {
			return fmt.Errorf("%s of %s is %v", gauge, name, got)
		}
		return nil
	})
}

// The root is the map's fourth placer. Without it, the map cannot record the reseed that would end the wait.
func TestAShardThatSavesNothingHasNoQuorum(t *testing.T) {
	t.Parallel()
	c := upOneShard(t)
	first, second, third := replicas[0], replicas[1], replicas[2]
	c.Save(early)
	awaitStatus(t, c, "Placers: storage-0-a, storage-0-b, storage-0-c, root-0.")
	whole := awaitVoters(t, c, replicas...)
	c.Kill(third)
	if pair := awaitVoters(t, c, first, second); pair.Revision <= whole.Revision || !slices.Equal(pair.Shards[0].Learners, []string{third}) {
		t.Errorf("the map has gone from %+v to %+v", whole, pair)
	}
	awaitBlocked(t, c, "ready: its shard has no replica to spare, since "+third+" is out", first, second)

	c.Kill(second)
	c.Restart("root-0")
	c.Start(third)
	awaitStatus(t, c, first+" is blocked: writes wait for "+second, "Shards with a quorum: 0/1", "The map has no quorum")
	awaitGauge(t, c, first, "sluice_ready", 0)
	awaitGauge(t, c, first, "sluice_map_quorum", 0)
	if _, code := askMap(t, c); code != http.StatusServiceUnavailable {
		t.Errorf("a map without a quorum is answered with %d", code)
	}

	c.Start(second)
	c.AwaitReady()
	awaitVoters(t, c, replicas...)
	awaitGauge(t, c, first, "sluice_map_quorum", 1)
}

func TestTheStatusNamesTheCommandThatEndsAPowerCut(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0")
	c.Save(early)
	for _, n := range c.State().Nodes {
		c.Kill(n.Name)
	}
	running := []string{"root-0", "storage-0-a", "storage-0-b", "storage-1-a", "storage-1-b"}
	for _, name := range running {
		c.Start(name)
	}
	awaitStatus(t, c, "Start storage-0-c and storage-1-c, to free 2 shards", "sluice override --server URL --all --accept-data-loss")
	c.Sluice("override", "--all", "--accept-data-loss").Succeeded()
	c.AwaitReady(running...)
	c.Save(late)
	if said := c.Sluice("status").Succeeded().Stdout; strings.Contains(said, "--accept-data-loss") {
		t.Errorf("afterwards the status says:\n%s", said)
	}
}
