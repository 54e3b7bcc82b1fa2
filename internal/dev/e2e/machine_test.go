package e2e_test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"kestrelgrid.example/sluice/internal/dev/e2e"
	"kestrelgrid.example/sluice/internal/model/topology"
)

// unshared returns a shell script in namespaces of its own, with sluice as $0. It ends with the test.
func unshared(t *testing.T, script string, args ...string) *exec.Cmd {
	t.Helper()
	flags := []string{"--pid", "--mount-proc", "--kill-child"}
	if out, err := exec.Command(e2e.Tool(t, "unshare"), append(flags, "true")...).CombinedOutput(); err != nil {
		e2e.Lacks(t, "this user may not make namespaces: %s", out)
	}
	flags = append(flags, "sh", "-ec", script, e2e.Program(t))
	return exec.CommandContext(t.Context(), "unshare", append(flags, args...)...)
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Both commands run in namespaces of their own, so that even a wrong signal reaches only the test's processes.
func TestDownSignalsNoStrangerFromAnotherPIDNamespace(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	up := unshared(t, `"$0" up --dir "$@"; echo >"$1/up"; read -r _ || "$0" down --dir "$1"`, append([]string{dir}, tiny()...)...)
	up.Cancel = nil
	stop, err := up.StdinPipe()
	must(t, err)
	must(t, up.Start())
	defer func() {
		must(t, stop.Close())
		must(t, up.Wait()) // in their own namespace, the nodes do stop
	}()
	e2e.Eventually(t, func() error {
		_, err := os.Stat(filepath.Join(dir, "up"))
		return err
	})

	out := e2e.Finish(t, unshared(t, `for i in $(seq 200); do sleep 600 & done
		timeout 15 "$0" down --dir "$1" && exit 1
		ps -e -o stat=,comm= | grep -c '^[RS].*sleep'`, dir))
	if out.Exited(0, "PID namespace"); out.Stdout != "200\n" {
		t.Errorf("of 200 strangers, %s are left", out.Stdout)
	}
}

func TestANodeWhoseNameMeansLoopbackListensForItsPeers(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	fleet, credentials, hosts := filepath.Join(dir, "fleet.json"), filepath.Join(dir, "credentials"), filepath.Join(dir, "hosts")
	_, port, _ := net.SplitHostPort(e2e.FreeAddress(t))
	// An idle root dials nobody, so the other machines need not exist.
	must(t, os.WriteFile(hosts, []byte("127.0.1.1 db1\n192.0.2.2 db2\n192.0.2.3 db3\n"), 0o644))
	e2e.Run(t, "topology", "--shards", "1", "--leaves", "0", "--mids", "0", "--base-port", port, "--out", fleet,
		"db1", "db2", "db3").Succeeded()
	e2e.Run(t, "certs", "--topology", fleet, "--out", credentials).Succeeded()

	root := unshared(t, `mount --bind "$1" /etc/hosts; exec "$0" query --topology "$2" --name root-0 --credentials "$3"`,
		hosts, fleet, credentials)
	must(t, root.Start())
	t.Cleanup(func() { _ = root.Wait() }) // the test's context has killed it
	dial := func(host string) error {
		socket, err := net.Dial("tcp", net.JoinHostPort(host, port))
		if err != nil {
			return err
		}
		return socket.Close()
	}
	e2e.Eventually(t, func() error { return dial("127.0.1.1") })
	must(t, dial("127.0.0.1")) // any address but the one in the hosts file
}

func TestStartFollowsAnEditedTopology(t *testing.T) {
	t.Parallel()
	original := e2e.Up(t, tiny()...) // for its ports and its disks
	original.Down()
	source := original.TopologyFile()
	c := e2e.New(t)
	c.Up("--topology", source, "--host", "127.0.0.1")

	edited, err := topology.Load(source)
	must(t, err)
	root := edited.Node("root-0")
	root.Memory = 128 << 20
	added := *root
	added.Name, added.Address = "root-1", e2e.FreeAddress(t)
	edited.Nodes = append(edited.Nodes, &added)
	must(t, edited.Save(source))

	c.Stop("root-0")
	for _, name := range []string{"root-0", "root-1"} {
		c.Start(name)
		if got := c.Metric(name, "sluice_memory_budget_bytes"); got != 128<<20 {
			t.Errorf("%s has a budget of %v", name, got)
		}
		for _, file := range []string{"memory.max", "memory.limit_in_bytes"} {
			text, err := os.ReadFile(filepath.Join(string(c.Node(name).Cgroup), file))
			if err == nil && string(text) != fmt.Sprintln(128<<20) {
				t.Errorf("%s has a cap of %s", name, text)
			}
		}
	}
	// The storage nodes have not been restarted, and serve the new root all the same.
	e2e.Run(t, "labels", "--server", c.Node("root-1").URL).Succeeded()
}

// Under cgroup v2, a login session can see the cgroups that `up` made in a scope, but cannot enter them.
func TestStartDoesWithoutACgroupThatItCannotEnter(t *testing.T) {
	t.Parallel()
	c := e2e.Up(t, tiny()...)
	c.Kill("root-0")
	closed := t.TempDir()
	must(t, os.Mkdir(filepath.Join(closed, "cgroup.procs"), 0o755))
	must(t, os.Mkdir(filepath.Join(closed, "tasks"), 0o755))
	file := filepath.Join(c.Dir, "cluster.json")
	text, err := os.ReadFile(file)
	must(t, err)
	recorded := fmt.Sprintf(`"cgroup": %q`, c.Node("root-0").Cgroup)
	must(t, os.WriteFile(file, []byte(strings.Replace(string(text), recorded, fmt.Sprintf(`"cgroup": %q`, closed), 1)), 0o644))
	c.Start("root-0")
	c.AwaitReady()
}
