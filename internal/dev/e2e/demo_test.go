package e2e_test

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/launch/cluster"
)

func TestDemo(t *testing.T) {
	t.Parallel()
	demo, scratch := e2e.Command(t, "demo", "--series", "100000"), t.TempDir()
	demo.Env = append(os.Environ(), "TMPDIR="+scratch)
	out := e2e.Finish(t, demo).Exited(0, "SIGKILL to leaf-1")
	if !strings.Contains(out.Stdout, "They are equal") || strings.Count(out.Stdout, "leaf-1") < 2 {
		t.Errorf("the demo shows no verdict, or no switch:\n%s", out.Stdout)
	}
	if left, _ := os.ReadDir(scratch); len(left) > 0 {
		t.Errorf("the demo left %v behind", left)
	}
}

func TestAnInterruptedDemoStopsItsCluster(t *testing.T) {
	t.Parallel()
	for _, sig := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		demo, scratch := e2e.Command(t, "demo", "--series", "1000000000"), t.TempDir()
		demo.Env = append(os.Environ(), "TMPDIR="+scratch)
		stdout, err := demo.StdoutPipe()
		if err != nil || demo.Start() != nil {
			t.Fatal("cannot start the demo")
		}
		for lines := bufio.NewScanner(stdout); lines.Scan(); {
			if strings.Contains(lines.Text(), "Exporting") {
				break
			}
		}
		dirs, _ := filepath.Glob(filepath.Join(scratch, "*"))
		if len(dirs) != 1 {
			t.Fatalf("the demo has the folders %v", dirs)
		}
		state, err := cluster.ReadState(dirs[0])
		if err != nil {
			t.Fatal(err)
		}
		if err := demo.Process.Signal(sig); err != nil {
			t.Fatal(err)
		}
		if _, err := io.Copy(io.Discard, stdout); err != nil || demo.Wait() == nil {
			t.Errorf("after %v the demo claims success", sig)
		}
		e2e.Eventually(t, func() error {
			for _, n := range state.Nodes {
				if cluster.Running(dirs[0], n.Name) || n.Cgroup != "" && n.Cgroup.Parent().Exists() {
					return fmt.Errorf("%s outlives the demo", n.Name)
				}
			}
			return nil
		})
		requireGone(t, state.Nodes)
	}
}
