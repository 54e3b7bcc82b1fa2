# Running nodes without a supervisor

`sluice up` returns while its nodes run on. Tests and operators then kill, pause and restart single nodes behind its back, and `start` and
`down` must still do the right thing, for up to 2,841 processes on a machine with 32,768 process ids.

## Whether a node runs

| Option | Why not, or why |
|---|---|
| A supervisor process | One more thing that can die, and it must not restart what a test killed on purpose. |
| The pid in `cluster.json`, and signal 0 | True for a zombie. With some 20,000 of 32,768 ids in use, a stale pid is soon a stranger's, and `down` would kill it. |
| The pid and its start time | Right, but needs `/proc` on Linux and other code on macOS. |
| **A lock that the process inherits** | The kernel drops it when the process ends, however that happens. The same code runs on both systems. |

A killed process holds its lock, and then its port, for a moment longer, so `start` waits up to a second before it calls either taken.

## Ports

Ports from `listen(0)` lie in the ephemeral range. While a node is down, any of the cluster's thousands of outgoing connections may be given its
port, and the restart fails. So ports come from outside that range. A registry of claimed ports would need a shared file and cleaning up;
instead a cluster takes blocks of 32 in which every port is free, and listens on each block's first port until its nodes are up. One live
node then protects its stopped neighbours. A cluster that is wholly down is not protected: a new small cluster takes its block about once in 800
times. The restart then [moves to other ports](bugs/a-stopped-cluster-loses-its-ports.md).

## Entering the cgroup

Moving a process after its start leaves its first allocations uncharged under v1. `CLONE_INTO_CGROUP` exists only for v2. A shell that
enters the group and then executes the node works for both, and sets the niceness on the way. Under v1 it writes to `tasks`, as moving a single
thread needs no machine-wide lock. Socket buffers are counted there only after `memory.kmem.tcp.limit_in_bytes` is set.

The v2 code has been tested against a folder of plain files only: the machines at hand had the memory controller on v1.

## Processors

An earlier experiment with a bare model of the tree went from 28.5 to 25.0 ns of CPU a sample with `GOMAXPROCS=1` in place of 2, and from 74 s to 55 s with larger
windows and a lower priority for storage and leaves. `scheduleFor` applies both on a crowded machine.

The usual way to detach a process is a new session. That would have undone the priorities: with `sched_autogroup_enabled`, as on most
distributions, Linux shares the processors equally between sessions and applies niceness only inside each. Nodes get a process group of their own and ignore SIGHUP instead.

## The topology's size

Every node parses the whole file. For the full tree that takes 10 ms and 2 MB (`BenchmarkParseFullTree`, on a busy machine), so about 30 CPU-seconds
for a start of all nodes. That did not justify a binary format or a file for each node.
