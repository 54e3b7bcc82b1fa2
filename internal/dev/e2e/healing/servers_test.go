package healing_test

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"regexp"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/launch/cluster"
)

var oneBranch = []string{"--shards", "2", "--leaves", "1", "--mids", "1", "--synthetic-series", "1000000000"}

// requireServe waits until each of some query servers has a part in an export through url.
func requireServe(t *testing.T, url string, c *e2e.Cluster, servers ...cluster.Node) {
	e2e.Eventually(t, func() error {
		response, err := c.HTTP.Get(url + `/api/v1/export?match[]={source="synthetic"}&start=1767225600&end=1767312000`)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		for _, server := range servers {
			if metrics, err := server.Metrics(t.Context(), c.HTTP); metrics["sluice_streams_open"] == 0 {
				return errors.Join(fmt.Errorf("%s has no stream", server.Name), err)
			}
		}
		return nil
	})
}

func TestUpAddsQueryServersToARunningCluster(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, oneBranch...)
	e2e.Run(t, "up", "--dir", c.Dir, "--add-leaves", "1", "--add-mids", "1", "--add-roots", "1").Succeeded()
	requireServe(t, c.URL, c, c.Node("mid-0"), c.Node("mid-1"), c.Node("leaf-0"), c.Node("leaf-1"))
	requireServe(t, c.Node("root-1").URL, c, c.Node("leaf-1"))

	flat := e2e.Up(t, oneShard("--secure")...)
	e2e.Run(t, "up", "--dir", flat.Dir, "--add-leaves", "1").Exited(1, "the cluster has no leaf")
	e2e.Run(t, "up", "--dir", flat.Dir, "--add-roots", "1").Succeeded()
}

func TestAMachinesQueryServersGetQueriesOnlyWhileItIsThere(t *testing.T) {
	t.Parallel()
	const host = "localhost"
	c, folder := e2e.Up(t, oneBranch...), t.TempDir()
	requireNoDetour := func() {
		c.Sluice("export", "--match", "nothing", "--day", "2026-01-01", "--format", "none").Succeeded()
		if regexp.MustCompile("mid-1.*unreachable").MatchString(c.Log("root-0")) {
			t.Fatal("the root has asked a server that does not run")
		}
	}
	_, port, _ := net.SplitHostPort(e2e.FreeAddress(t))
	for range 2 {
		e2e.Run(t, "machine", "add", host, "--mids", "1", "--base-port", port, "--out", folder, "--server", c.URL).Exited(0)
	}
	e2e.Run(t, "up", "--dir", c.Dir, "--add-leaves", "1").Succeeded()
	requireNoDetour()

	mid := e2e.Command(t, "query", "--topology", filepath.Join(folder, cluster.TopologyFile), "--name", "mid-1")
	if err := mid.Start(); err != nil {
		t.Fatal(err)
	}
	stop := func() { _, _ = mid.Process.Kill(), mid.Wait() }
	defer stop()
	requireServe(t, c.URL, c, cluster.Node{Name: "mid-1", URL: "http://" + net.JoinHostPort(host, port)})
	c.AwaitIdle()
	e2e.Run(t, "machine", "remove", host, "--server", c.URL).Succeeded()
	stop()
	requireNoDetour()
}
