package healing_test

import (
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/httpapi/status"
)

var (
	founders = []string{"storage-0-a", "storage-0-b", "storage-0-c"}
	spares   = []string{"spare-0", "spare-1", "spare-2"}
)

func oneShard(flags ...string) []string {
	return append([]string{"--shards", "1", "--leaves", "0", "--mids", "0"}, flags...)
}

// The root's first write is for the replicas that its file names, and further writes keep that call alive.
func TestARootThatIsWrittenToBeforeItKnowsTheSeatsFindsThem(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, oneShard("--spares", "3")...)
	c.Save(early)
	c.Sluice("drain", founders...).Succeeded()
	for i := range founders {
		c.Kill(founders[i])
		c.Pause(spares[i])
	}
	c.Kill("root-0")
	c.Start("root-0")
	header, body := late.RemoteWrite()
	if reply := e2e.Post(t, c.URL+"/api/v1/write", header, body); reply.Status != http.StatusServiceUnavailable {
		t.Fatalf("a write without replicas got %+v", reply)
	}
	for _, name := range spares {
		c.Resume(name)
	}
	c.Save(late)
	c.RequireHolds(since, all)
}

func TestADrainCountsOnlyOnSparesThatAnswer(t *testing.T) {
	t.Parallel()
	flags := oneShard("--spares", "1", "--heal-after", "1s")
	c := e2e.Up(t, flags...)
	c.Save(early)
	c.Kill("storage-0-a")
	awaitVoters(t, c, 0, "spare-0", "storage-0-b", "storage-0-c")
	c.Sluice("drain", "storage-0-b").Exited(1, "too few spares")

	e2e.Run(t, "up", "--dir", c.Dir, "--add-spares", "1").Succeeded()
	c.Sluice("drain", "storage-0-b").Succeeded()
	c.Save(late)
	c.Down()
	c.Up(flags...)
	awaitVoters(t, c, 0, "spare-0", "spare-1", "storage-0-c")
	c.Kill("storage-0-c")
	c.RequireHolds(since, all)
}

func TestAHeldMachineKeepsItsReplicas(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, oneShard("--spares", "1", "--heal-after", "1s")...)
	c.Save(early)
	e2e.Run(t, "machine", "hold", "127.0.0.1", "--for", "1h", "--server", c.URL).Succeeded()
	e2e.Run(t, "machine", "remove", "127.0.0.1", "--server", c.URL).Exited(1, "still holds a replica")
	c.Kill("storage-0-c")
	awaitVoters(t, c, 0, "storage-0-a", "storage-0-b")
	time.Sleep(3 * time.Second) // long enough to be replaced
	awaitMap(t, c, func(m status.Map) bool { return slices.Equal(m.Spares, []string{"spare-0"}) })
	e2e.Run(t, "machine", "hold", "127.0.0.1", "--for", "0", "--server", c.URL).Succeeded()
	awaitVoters(t, c, 0, "storage-0-a", "storage-0-b", "spare-0")
	c.RequireHolds(since, early)
}

func TestRetiredFoundersThatAreFormattedAgainDoNotTakeTheirShardBack(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, oneShard("--spares", "3")...)
	c.Save(early)
	c.Sluice("drain", founders...).Succeeded()
	format := func(name string) e2e.Outcome {
		return e2e.Run(t, "init", "--topology", c.TopologyFile(), "--name", name)
	}
	for _, name := range founders {
		c.Kill(name)
		c.Wipe(name)
		format(name).Exited(1, "the cluster is not new")
	}

	c.Down()
	for _, name := range founders {
		format(name).Succeeded()
	}
	for _, name := range slices.Concat(spares, founders, []string{"root-0"}) {
		c.Start(name)
	}
	for _, name := range founders {
		awaitEmptied(t, c, name)
	}
	c.Save(late)
	c.RequireHolds(since, all)
}

func TestASpareIsNeitherAShardNorAStore(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, oneShard("--spares", "1")...)
	c.Save(early)
	if o := c.Sluice("delete", "--match", `{__name__=~".+"}`, "--all-time", "--yes").Succeeded(); o.Stderr != "" {
		t.Errorf("a deletion warns: %s", o.Stderr)
	}
	response, err := c.HTTP.Get(c.Node("spare-0").URL + "/metrics")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if text, _ := io.ReadAll(response.Body); !strings.Contains(string(text), `sluice_ready{node="spare-0",role="spare"} 1`) {
		t.Errorf("the alert for shards without a quorum would count the spare:\n%s", text)
	}
}

// The first map prevails, and with it the drain. So the spares may soon have a store again, of the founding that is kept.
func TestAnOperatorChoosesBetweenTwoFoundings(t *testing.T) {
	t.Parallel()
	for _, keep := range []string{"first", "last"} {
		t.Run(keep, func(t *testing.T) {
			t.Parallel()
			c := foundTwice(t)
			want, losers := early, founders
			if keep == "last" {
				want, losers = late, spares
			}
			has := func(name, folder string) bool {
				_, err := os.Stat(filepath.Join(c.Node(name).DataDir, folder))
				return err == nil
			}
			e2e.Eventually(t, func() error {
				said := c.Sluice("override", "--all", "--accept-data-loss").Exited(1, "nothing was overridden").Stdout
				if !strings.Contains(said, "(spare-0, spare-1, spare-2), and at") || !strings.Contains(said, "--keep-founding") {
					return errors.New("it says:\n" + said)
				}
				return nil
			})
			e2e.Eventually(t, func() error {
				said := c.Sluice("override", "--all", "--accept-data-loss", "--keep-founding", keep)
				if slices.ContainsFunc(losers, func(name string) bool { return !has(name, "overridden/store") }) {
					return errors.New("a node that is given up has not set its store aside, after:\n" + said.Stdout + c.Sluice("status").Stdout)
				}
				return nil
			})
			for _, name := range slices.Concat(founders, spares) {
				if kept := has(name, "overridden/store"); kept != slices.Contains(losers, name) {
					t.Errorf("%s has set its store aside: %t", name, kept)
				}
			}
			c.AwaitReady(slices.Concat(founders, spares)...)
			c.Sluice("override", "--all", "--acknowledge").Succeeded()
			c.RequireHolds(since, want)
		})
	}
}

// foundTwice returns a cluster whose spares hold early. Its retired founders were formatted again, ran alone, and hold late.
func foundTwice(t *testing.T) *e2e.Cluster {
	t.Helper()
	c := e2e.Up(t, oneShard("--spares", "3")...)
	c.Save(early)
	c.Sluice("drain", founders...).Succeeded()
	c.Down()
	c.DeleteServerRecords() // or the root would stop the second founding
	for _, name := range founders {
		c.Wipe(name)
		e2e.Run(t, "init", "--topology", c.TopologyFile(), "--name", name).Succeeded()
		c.Start(name)
	}
	c.Start("root-0")
	e2e.Eventually(t, func() error {
		if said := c.Sluice("status").Stdout; !strings.Contains(said, "the map waits for spare-0") {
			return errors.New("the status says:\n" + said)
		}
		return nil
	})
	c.Sluice("override", "--all", "--accept-data-loss").Succeeded() // only an operator can found a map without the spares
	c.AwaitReady(append([]string{"root-0"}, founders...)...)
	c.Save(late)
	for _, name := range spares {
		c.Start(name)
	}
	return c
}

func TestInitRefusesARunningSpare(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, oneShard("--spares", "1")...)
	e2e.Run(t, "init", "--topology", c.TopologyFile(), "--name", "spare-0").Exited(1, "in use")
}
