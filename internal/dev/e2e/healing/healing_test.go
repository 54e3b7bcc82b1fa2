package healing_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/httpapi/status"
)

func TestMain(m *testing.M) { e2e.Main(m) }

const since = -1 << 40

var (
	all   = e2e.Interleaved(40, 3, 20, 20)
	early = all.Only(func(p e2e.Point) bool { return p.Time%3 == 0 })
	late  = all.Only(func(p e2e.Point) bool { return p.Time%3 != 0 })
)

// awaitMap waits until the map passes a check.
func awaitMap(t *testing.T, c *e2e.Cluster, passes func(status.Map) bool) {
	t.Helper()
	e2e.Eventually(t, func() error {
		response, err := c.HTTP.Get(c.URL + status.MapPath)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		var m status.Map
		if err := json.NewDecoder(response.Body).Decode(&m); err != nil || len(m.Shards) == 0 || !passes(m) {
			return fmt.Errorf("the map is %+v (%w)", m, err)
		}
		return nil
	})
}

func awaitVoters(t *testing.T, c *e2e.Cluster, shard int, voters ...string) {
	t.Helper()
	awaitMap(t, c, func(m status.Map) bool { return slices.Equal(m.Shards[shard].Voters, voters) })
}

func awaitEmptied(t *testing.T, c *e2e.Cluster, name string) {
	t.Helper()
	e2e.Eventually(t, func() error {
		if _, err := os.Stat(filepath.Join(c.Node(name).DataDir, "store")); err == nil {
			return fmt.Errorf("%s still has a store:\n%s", name, c.Sluice("status").Stdout)
		}
		return nil
	})
	c.AwaitReady(name)
}

func TestAShardOutlivesAllItsFirstMachines(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "1", "--leaves", "2", "--mids", "0", "--spares", "3", "--heal-after", "2s")
	c.Save(early)
	voters := []string{"storage-0-a", "storage-0-b", "storage-0-c"}
	for seat, name := range voters {
		awaitMap(t, c, func(m status.Map) bool { return len(m.Placers) >= 4 })
		c.Kill(name)
		voters[seat] = fmt.Sprintf("spare-%d", seat)
		awaitVoters(t, c, 0, voters...)
		awaitMap(t, c, func(m status.Map) bool { return !slices.Contains(m.Placers, name) })
		c.AwaitReady(voters...)
		c.RequireHolds(since, early)
	}
	c.Save(late)
	c.Restart("root-0")
	c.RequireHolds(since, all)

	c.Start("storage-0-a")
	awaitEmptied(t, c, "storage-0-a")
	c.Kill("spare-1")
	awaitVoters(t, c, 0, "spare-0", "storage-0-a", "spare-2")
	c.Kill("spare-0")
	c.RequireHolds(since, all)
}

func TestARetiredNodeServesAnotherShard(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0", "--spares", "1", "--heal-after", "2s")
	c.Save(early)
	c.Pause("storage-0-c")
	awaitVoters(t, c, 0, "storage-0-a", "storage-0-b", "spare-0")
	c.Save(late)
	c.Resume("storage-0-c")
	awaitEmptied(t, c, "storage-0-c")
	c.Kill("storage-1-a")
	awaitVoters(t, c, 1, "storage-0-c", "storage-1-b", "storage-1-c")
	c.Down()
	c.Up()
	c.Kill("storage-0-a")
	c.Kill("storage-1-b")
	c.RequireHolds(since, all)
}
