package cgroup

import (
	"os"
	"slices"
	"strconv"
)

// A CPUGroup is the folder of the cgroup by whose weight the scheduler ranks a process.
type CPUGroup string

// OwnCPU returns the calling process's.
func OwnCPU() (CPUGroup, error) {
	own, err := ownWith("cpu")
	return own.scheduledAs(), err
}

// scheduledAs returns g, or under v2 its nearest ancestor that has the cpu controller. The top always has it.
func (g Group) scheduledAs() CPUGroup {
	for g.isV2() && !g.has("cpu.weight") && g.Parent().isV2() {
		g = g.Parent()
	}
	return CPUGroup(g)
}

// IsTop reports whether the group is the top of the machine's hierarchy, and not only of a container's view.
// Only there do autogroups apply.
func (c CPUGroup) IsTop() bool {
	g := Group(c)
	return g.has("release_agent") || g.isV2() && !g.has("cgroup.type")
}

// HasOnlyCaller reports whether the group has a weight, and holds no other process.
func (c CPUGroup) HasOnlyCaller() bool {
	g := Group(c)
	return (g.has("cpu.weight") || g.has("cpu.shares")) && slices.Equal(g.words("cgroup.procs"), []string{strconv.Itoa(os.Getpid())})
}

func (g Group) has(file string) bool {
	_, err := os.Stat(g.file(file))
	return err == nil
}
