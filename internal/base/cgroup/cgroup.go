// Package cgroup caps and measures the memory of processes with Linux control
// groups, v1 or v2. It makes groups only below the caller's own, so whatever
// limits the caller has still hold for the processes that it starts. It also
// finds the group by which the scheduler ranks a process.
//
// A branch holds only other groups, as cgroup v2 demands, and a capped group holds one node:
//
//	err := branch.CreateBranch()
//	err = branch.Child("leaf-0").CreateCapped(2 << 30)
package cgroup

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
)

// A Group is the folder that holds a memory cgroup's files.
type Group string

func (g Group) file(name string) string { return filepath.Join(string(g), name) }

func (g Group) isV2() bool { return g.has("cgroup.controllers") }

// Exists reports whether the group is there.
func (g Group) Exists() bool {
	_, err := os.Stat(g.file("cgroup.procs"))
	return g != "" && err == nil
}

// Parent returns the group that holds g.
func (g Group) Parent() Group { return Group(filepath.Dir(string(g))) }

// Child returns g's child of the given name, whether it exists or not.
func (g Group) Child(name string) Group { return Group(g.file(name)) }

// CreateBranch makes g, a group that is to hold other groups and no process.
func (g Group) CreateBranch() error {
	if err := g.Parent().delegateMemory(); err != nil {
		return err
	}
	if err := g.create(); err != nil {
		return err
	}
	if err := g.delegateMemory(); err != nil {
		return errors.Join(err, g.Remove())
	}
	return nil
}

// CreateCapped makes g, inside a branch, with a hard limit on its memory and no swap.
func (g Group) CreateCapped(limit int64) error {
	if err := g.create(); err != nil {
		return err
	}
	return g.limit(limit)
}

func (g Group) limit(limit int64) error {
	type setting struct{ file, value string }
	bytes := strconv.FormatInt(limit, 10)
	hardLimit, extras := "memory.max", []setting{{"memory.swap.max", "0"}}
	if !g.isV2() {
		hardLimit, extras = "memory.limit_in_bytes", []setting{
			{"memory.memsw.limit_in_bytes", bytes},
			{"memory.swappiness", "0"},
			// V1 counts socket buffers apart, and only once they have a limit.
			{"memory.kmem.tcp.limit_in_bytes", bytes},
		}
	}
	if err := g.write(hardLimit, bytes); err != nil {
		return err
	}
	for _, s := range extras {
		// A kernel that is built without a feature has no file for it.
		if err := g.write(s.file, s.value); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// JoinFile returns the file to which a process with one thread writes "0" to enter g.
func (g Group) JoinFile() string {
	if g.isV2() {
		return g.file("cgroup.procs")
	}
	// Moving a thread, unlike a process, takes no machine-wide lock.
	return g.file("tasks")
}

// Remove deletes g, which fails while it holds a process or a group. It is no error if g is gone.
func (g Group) Remove() error {
	if err := os.Remove(string(g)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (g Group) create() error {
	if err := os.Mkdir(string(g), 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return nil
}

// delegateMemory lets g's children have memory limits. V2 allows that only in a
// group without processes, so a caller that is alone in g steps into a child first.
func (g Group) delegateMemory() error {
	if !g.isV2() || slices.Contains(g.words("cgroup.subtree_control"), "memory") {
		return nil
	}
	if slices.Equal(g.words("cgroup.procs"), []string{strconv.Itoa(os.Getpid())}) {
		aside := g.Child("launcher")
		if err := aside.create(); err != nil {
			return err
		}
		if err := aside.write("cgroup.procs", "0"); err != nil {
			return err
		}
	}
	if err := g.write("cgroup.subtree_control", "+memory"); err != nil {
		return fmt.Errorf("%w; for a cgroup of its own, "+
			"run the command under `systemd-run --user --scope -p Delegate=yes`, or as root without --user", err)
	}
	return nil
}

// words returns the words in one of g's files, or none if it cannot be read.
func (g Group) words(name string) []string {
	text, _ := os.ReadFile(g.file(name))
	return strings.Fields(string(text))
}

func (g Group) write(name, value string) error {
	f, err := os.OpenFile(g.file(name), os.O_WRONLY|os.O_TRUNC, 0)
	if err != nil {
		return err
	}
	_, err = f.WriteString(value)
	return errors.Join(err, f.Close())
}
