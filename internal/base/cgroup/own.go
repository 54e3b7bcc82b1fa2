package cgroup

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

// Own returns the calling process's memory cgroup.
func Own() (Group, error) {
	memberships, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return "", fmt.Errorf("this system has no cgroups: %w", err)
	}
	mounts, err := os.ReadFile("/proc/self/mountinfo")
	if err != nil {
		return "", err
	}
	return locate(string(memberships), string(mounts))
}

// locate finds a process's memory cgroup from its cgroup and mountinfo files (see proc(5)).
func locate(memberships, mounts string) (Group, error) {
	var fsType, path string
	for line := range strings.Lines(memberships) {
		fields := strings.SplitN(strings.TrimSuffix(line, "\n"), ":", 3)
		switch {
		case len(fields) < 3:
		case hasMemory(fields[1]):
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
			fsType == "cgroup" && !hasMemory(filesystem[2]) {
			continue
		}
		// A container may see only a subtree of the hierarchy.
		root, mountPoint := mount[3], mount[4]
		below, err := filepath.Rel(root, path)
		if err == nil && filepath.IsLocal(below) && !strings.HasPrefix(path, "/..") {
			return Group(filepath.Join(mountPoint, below)), nil
		}
	}
	return "", errors.New("no memory cgroup is mounted for this process")
}

func hasMemory(controllers string) bool {
	return slices.Contains(strings.Split(controllers, ","), "memory")
}
