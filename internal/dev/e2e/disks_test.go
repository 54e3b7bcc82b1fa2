package e2e_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/launch/logfile"
)

func TestInitRefusesAReplacementDisk(t *testing.T) {
	t.Parallel()
	for name, flags := range map[string][]string{"plain": nil, "secure": {"--secure"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := e2e.Up(t, tiny(flags...)...)
			load := e2e.Command(t, "import", "--server", c.URL, "-")
			load.Stdin = strings.NewReader("__name__,timestamp,value\nkw,1767225600000,1\n")
			if dir := c.State().Credentials; dir != "" {
				load.Env = append(os.Environ(),
					"SLUICE_CA_FILE="+filepath.Join(dir, "ca.pem"), "SLUICE_TOKEN="+string(readFile(t, dir, "write.token")))
			}
			e2e.Finish(t, load).Succeeded()
			c.Kill("storage-0-a")
			c.Wipe("storage-0-a")
			c.AwaitReady("storage-0-b", "storage-0-c")

			e2e.Run(t, "init", "--topology", c.TopologyFile(), "--name", "storage-0-a").Exited(1, "refusing", "has data")
			if entries, _ := os.ReadDir(c.Node("storage-0-a").DataDir); len(entries) > 0 {
				t.Errorf("the disk has %v", entries)
			}
		})
	}
}

func TestDeleteNamesWhatMayStillHoldTheSamples(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, tiny()...)
	remove := func() e2e.Outcome { return c.Sluice("delete", "--match", "kw", "--all-time", "--yes") }
	if text := remove().Succeeded().Stderr; text != "" {
		t.Errorf("a sound cluster gets %s", text)
	}
	aside := filepath.Join(c.Node("storage-0-b").DataDir, "overridden")
	must(t, os.MkdirAll(filepath.Join(aside, "store"), 0o755))
	c.Stop("storage-0-c")
	remove().Exited(0, "storage-0-b has set a store aside", aside, "storage-0-c, did not answer")
}

func TestUpCapsItsNodesLogs(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, tiny()...)
	c.Stop("root-0")
	log := c.Node("root-0").Log
	must(t, os.Truncate(log, logfile.MaxBytes))
	c.Start("root-0")
	if text := readFile(t, filepath.Dir(log), "root-0.log"); len(text) > logfile.MaxBytes/2 || !strings.Contains(string(text), "listening") {
		t.Errorf("the log has %d bytes", len(text))
	}
	if earlier := readFile(t, filepath.Dir(log), "root-0.log.1"); !strings.Contains(string(earlier), "stopped") {
		t.Error("the earlier log is lost")
	}
}
