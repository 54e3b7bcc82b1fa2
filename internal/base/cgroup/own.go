package cgroup

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Own returns the calling process's memory cgroup.
func Own() (Group, error) { return ownWith("memory") }

func ownWith(controller string) (Group, error) {
	memberships, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return "", fmt.Errorf("this system has no cgroups: %w", err)
	}
	mounts, err := os.ReadFile("/proc/self/mountinfo")
	if err != nil {
		return "", err
	}
	return locate(controller, string(memberships), string(mounts))
}

// locate finds a process's cgroup for a controller from its cgroup and mountinfo files (see proc(5)).
func locate(controller, memberships, mounts string) (Group, error) {
	var fsType, path string
	for line := range strings.Lines(memberships) {
		fields := strings.SplitN(strings.TrimSuffix(line, "\n"), ":", 3)
		switch {
		case len(fields) < 3:
		case lists(fields[1], controller):
			fsType, path = "cgroup", fields[2]
		case fields[1] == "" && fsType == "":
			// Where both versions are mounted, a controller that v1 has is absent from v2.
			fsType, path = "cgroup2", fields[2]
		}
	}
	for line := range strings.Lines(mounts) {
		before, after, _ := strings.Cut(line, " - ")
		mount, filesystem := strings.Fields(before), strings.Fields(after)
		if len(mount) < 5 || len(filesystem) < 3 || filesystem[0] != fsType ||
			fsType == "cgroup" && !lists(filesystem[2], controller) {
			continue
		}
		// A container may see only a subtree of the hierarchy.
		root, mountPoint := mount[3], mount[4]
		below, err := filepath.Rel(root, path)
		if err == nil && filepath.IsLocal(below) && !strings.HasPrefix(path, "/..") {
			return Group(filepath.Join(mountPoint, below)), nil
		}
	}
	return "", fmt.Errorf("no %s cgroup is mounted for this process", controller)
}

func lists(controllers, controller string) bool {
	return slices.Contains(strings.Split(controllers, ","), controller)
}
