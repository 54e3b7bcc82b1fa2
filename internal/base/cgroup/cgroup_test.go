package cgroup

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

const (
	v1Mounts = "37 36 0:33 / /cg/cpu rw - cgroup cgroup rw,cpu\n40 36 0:36 / /cg/memory rw shared:9 - cgroup cgroup rw,memory\n"
	v2Mount  = "46 36 0:42 / /cg/unified rw - cgroup2 cgroup2 rw,memory_recursiveprot\n"
)

func TestLocate(t *testing.T) {
	for name, c := range map[string]struct {
		memberships, mounts string
		want                Group
	}{
		"v1":              {"4:memory:/a/b\n1:cpu:/c\n", v1Mounts, "/cg/memory/a/b"},
		"v2":              {"0::/user.slice/x:y.scope\n", v2Mount, "/cg/unified/user.slice/x:y.scope"},
		"v2's root":       {"0::/\n", v2Mount, "/cg/unified"},
		"both":            {"4:memory:/a\n0::/b\n", v2Mount + v1Mounts, "/cg/memory/a"},
		"a subtree":       {"4:memory:/pod/1/app\n", "1 2 0:3 /pod/1 /cg rw - cgroup cgroup rw,cpu,memory\n", "/cg/app"},
		"another subtree": {"4:memory:/pod/10\n", "1 2 0:3 /pod/1 /cg rw - cgroup cgroup rw,memory\n", ""},
		"out of sight":    {"0::/../other\n", v2Mount, ""},
		"not mounted":     {"4:memory:/a\n", v2Mount, ""},
		"nothing":         {"", "", ""},
	} {
		if got, err := locate("memory", c.memberships, c.mounts); got != c.want || (err == nil) != (c.want != "") {
			t.Errorf("%s: got %q, %v; want %q", name, got, err, c.want)
		}
	}
}

func FuzzLocate(f *testing.F) {
	f.Add("4:memory:/a\n0::/b\n")
	f.Add("0::/../x\n")
	f.Fuzz(func(t *testing.T, memberships string) {
		if got, err := locate("memory", memberships, v1Mounts+v2Mount); err == nil && !strings.HasPrefix(string(got), "/cg/") {
			t.Fatalf("%q is outside the mounts", got)
		}
	})
}

// fake returns a plain folder with the given files.
func fake(t *testing.T, dir string, files map[string]string) Group {
	t.Helper()
	if err := os.MkdirAll(dir, 0o755); err != nil {
		t.Fatal(err)
	}
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	return Group(dir)
}

func wantFile(t *testing.T, g Group, name, want string) {
	t.Helper()
	if got := strings.Join(g.words(name), " "); got != want {
		t.Errorf("%s holds %q, want %q", g.file(name), got, want)
	}
}

func TestV2Files(t *testing.T) {
	branchFiles := map[string]string{"cgroup.controllers": "memory", "cgroup.subtree_control": "", "cgroup.procs": strconv.Itoa(os.Getpid())}
	own := fake(t, t.TempDir(), branchFiles)
	aside := fake(t, own.file("launcher"), map[string]string{"cgroup.procs": ""})
	branchFiles["cgroup.procs"] = ""
	branch := fake(t, own.file("branch"), branchFiles)
	node := fake(t, branch.file("node"), map[string]string{
		"cgroup.controllers": "memory", "memory.max": "max", "memory.swap.max": "max",
		"memory.stat":   "anon 100\nfile 9000\nkernel 20\nkernel_stack 5\nsock 3\n",
		"memory.events": "oom 7\noom_kill 2\n",
	})
	if err := branch.CreateBranch(); err != nil {
		t.Fatal(err)
	}
	if err := node.CreateCapped(4096); err != nil {
		t.Fatal(err)
	}
	wantFile(t, aside, "cgroup.procs", "0")
	wantFile(t, own, "cgroup.subtree_control", "+memory")
	wantFile(t, branch, "cgroup.subtree_control", "+memory")
	wantFile(t, node, "memory.max", "4096")
	wantFile(t, node, "memory.swap.max", "0")
	if got, err := node.Usage(); err != nil || got != (Usage{Anonymous: 100, Kernel: 20, Socket: 3, OOMKills: 2}) {
		t.Errorf("usage is %+v, %v", got, err)
	}
}

func TestTheKernelEnforcesTheCap(t *testing.T) {
	own, err := Own()
	branch := own.Child(fmt.Sprintf("sluice-test-%d", os.Getpid()))
	if err == nil {
		err = branch.CreateBranch()
	}
	if err != nil {
		t.Skipf("this user gets no memory cgroups: %v", err)
	}
	group := branch.Child("node")
	t.Cleanup(func() {
		for _, g := range []Group{group, branch} {
			if err := g.Remove(); err != nil || g.Exists() {
				t.Errorf("removing %s: %v", g, err)
			}
		}
	})
	if err := group.CreateCapped(32 << 20); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		buffer string
		kills  int64
	}{{"8M", 0}, {"64M", 1}} {
		script := `echo 0 >"$0" && exec dd if=/dev/zero of=/dev/null count=1 bs="$1"`
		runErr := exec.Command("/bin/sh", "-c", script, group.JoinFile(), c.buffer).Run()
		usage, err := group.Usage()
		if err != nil || usage.OOMKills != c.kills || (runErr != nil) != (c.kills > 0) {
			t.Errorf("a buffer of %s ended with %v; usage is %+v, %v; want %d kills", c.buffer, runErr, usage, err, c.kills)
		}
	}
}

func TestTheGroupThatRanksAProcess(t *testing.T) {
	self := strconv.Itoa(os.Getpid())
	v2 := func(dir string, files ...string) Group {
		all := map[string]string{"cgroup.controllers": "", "cgroup.procs": self}
		for _, name := range files {
			all[name] = ""
		}
		return fake(t, dir, all)
	}
	top := v2(t.TempDir())
	slice := fake(t, string(v2(top.file("slice"), "cgroup.type", "cpu.weight")), map[string]string{"cgroup.procs": ""})
	for name, c := range map[string]struct {
		own            Group
		isTop, isAlone bool
	}{
		"v2, without the controller": {v2(top.file("plain"), "cgroup.type"), true, false},
		"v2, a unit with a weight":   {v2(slice.file("worker"), "cgroup.type", "cpu.weight"), false, true},
		"v2, below a shared group":   {v2(slice.file("node"), "cgroup.type"), false, false},
		"v2, a container":            {v2(t.TempDir(), "cgroup.type", "cpu.weight"), false, true},
		"v1, the top":                {fake(t, t.TempDir(), map[string]string{"release_agent": "", "cpu.shares": "", "cgroup.procs": "1 " + self}), true, false},
		"v1, a container":            {fake(t, t.TempDir(), map[string]string{"cpu.shares": "", "cgroup.procs": self}), false, true},
		"v1, a shared container":     {fake(t, t.TempDir(), map[string]string{"cpu.shares": "", "cgroup.procs": "1 " + self}), false, false},
	} {
		if got := c.own.scheduledAs(); got.IsTop() != c.isTop || got.HasOnlyCaller() != c.isAlone {
			t.Errorf("%s: the group is the top: %t, and has only the caller: %t", name, got.IsTop(), got.HasOnlyCaller())
		}
	}
}
