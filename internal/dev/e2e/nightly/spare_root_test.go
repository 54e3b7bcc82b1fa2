package nightly_test

import (
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// The first root has wrong addresses for one shard, so only the second reaches that.
func TestAnExportLeavesARootThatIsCutOffFromAShard(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, "--shards", "2", "--leaves", "0", "--mids", "0", "--roots", "2", "--synthetic-series", "100")
	export := func(more ...string) e2e.Outcome {
		return c.Sluice("export", append([]string{"--server", c.Node("root-1").URL, "--match", "*", "--day", "2027-01-03",
			"--format", "none", "--shard-wait", "1s"}, more...)...)
	}
	want := export().Succeeded().Stdout

	sound, err := topology.Load(c.TopologyFile())
	must(t, err)
	wrong, err := topology.Load(c.TopologyFile())
	must(t, err)
	for _, node := range wrong.Replicas(1) {
		node.Address = e2e.FreeAddress(t)
	}
	wrong.Node("root-1").Address = e2e.FreeAddress(t) // or it would read through that one
	must(t, wrong.Save(c.TopologyFile()))
	c.Restart("root-0")
	must(t, sound.Save(c.TopologyFile()))

	for _, flags := range [][]string{nil, {"--allow-partial"}} {
		if got := export(flags...).Exited(0, "does not reach the shards [1]").Stdout; got != want {
			t.Errorf("with %v, the export ends with %s, want %s", flags, got, want)
		}
	}

	// So do the other commands.
	spare := "--server=" + c.Node("root-1").URL
	c.Sluice("status", spare, "--check").Exited(0, "reaches less of the cluster")
	c.Sluice("backup", spare, "--to", t.TempDir()).Exited(0, "reaches less of the cluster")
}
