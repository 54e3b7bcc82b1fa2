package cgroup

import (
	"fmt"
	"slices"
	"strconv"
)

// Usage is the kernel's account of a group's memory, in bytes. It leaves out
// the page cache, which is given back under pressure.
type Usage struct {
	Anonymous, Kernel, Socket int64
	// OOMKills counts the processes that were killed at the limit.
	OOMKills int64
}

// Held returns the memory that the group's processes answer for.
func (u Usage) Held() int64 { return u.Anonymous + u.Kernel + u.Socket }

// Usage returns the group's present figures.
func (g Group) Usage() (Usage, error) {
	stat := g.words("memory.stat")
	if g == "" || len(stat) == 0 {
		return Usage{}, fmt.Errorf("cgroup %q has no memory figures", g)
	}
	if !g.isV2() {
		return Usage{
			Anonymous: keyed(stat, "rss"),
			Kernel:    number(g.words("memory.kmem.usage_in_bytes")),
			Socket:    number(g.words("memory.kmem.tcp.usage_in_bytes")),
			OOMKills:  keyed(g.words("memory.oom_control"), "oom_kill"),
		}, nil
	}
	// Kernels before 5.18 give no total of kernel memory, only its main parts.
	parts := keyed(stat, "kernel_stack") + keyed(stat, "pagetables") + keyed(stat, "slab")
	return Usage{
		Anonymous: keyed(stat, "anon"),
		Kernel:    max(keyed(stat, "kernel"), parts),
		Socket:    keyed(stat, "sock"),
		OOMKills:  keyed(g.words("memory.events"), "oom_kill"),
	}, nil
}

// keyed returns the number that follows key in words, or 0.
func keyed(words []string, key string) int64 {
	if i := slices.Index(words, key); i >= 0 {
		return number(words[i+1:])
	}
	return 0
}

// number returns the number that words start with, or 0.
func number(words []string) int64 {
	if len(words) == 0 {
		return 0
	}
	n, _ := strconv.ParseInt(words[0], 10, 64)
	return n
}
