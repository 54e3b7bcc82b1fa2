package replicas_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/dev/knownbug"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// A shard that counts both can split, and its replicas of that release then set sound disks aside.
func TestAReplacedMachineIsRefusedInAnUpgradeFromTheSecondRelease(t *testing.T) {
	t.Parallel()
	const counted = "the replaced machine has joined its shard"
	knownbug.Expect(t, counted, func(t *testing.T) {
		old, c := e2e.Release(t, "a9136c6"), e2e.New(t)
		e2e.Finish(t, exec.Command(old, "up", "--dir", c.Dir, "--wait", e2e.Patience.String(),
			"--shards", "1", "--leaves", "0", "--mids", "0")).Succeeded()
		c.URL, c.HTTP = c.State().URL, http.DefaultClient
		moved := replicas[2]
		c.Kill(moved)

		view, err := topology.Load(c.TopologyFile())
		must(t, err)
		machine, dir := view.Node(moved), t.TempDir()
		must(t, os.CopyFS(filepath.Join(dir, "data"), os.DirFS(c.Node(moved).DataDir)))
		machine.Address, machine.DataDir = e2e.FreeAddress(t), filepath.Join(dir, "data")
		must(t, view.Save(filepath.Join(dir, "topology.json")))
		c.Wipe(moved)
		c.Start(moved)
		c.AwaitReady()

		boot := exec.CommandContext(t.Context(), old, "storage", "--topology", filepath.Join(dir, "topology.json"), "--name", moved)
		must(t, boot.Start())
		t.Cleanup(func() { _ = boot.Wait() }) // the test's end kills it
		var state string
		e2e.Eventually(t, func() error {
			response, err := http.Get("http://" + machine.Address + "/-/ready")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			text, err := io.ReadAll(response.Body)
			if state = string(text); response.StatusCode != http.StatusOK && !strings.Contains(state, "another process") {
				return fmt.Errorf("it says %q, %w", state, err)
			}
			return nil
		})
		if !strings.Contains(state, "another process") {
			t.Fatal(counted)
		}
	})
}
