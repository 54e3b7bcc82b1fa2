Replaced by [Each shard is an ordered log](an-ordered-log.md) in one detail: the benchmark can no longer make replicas differ.

# What the benchmark trusts

A figure from a wrong answer is worthless, and so is one that the benchmark's own method flatters. These were the choices.

- **Memory.** The cgroup's own peak includes the page cache, so a storage node would always show its cap; the Go heap leaves out stacks and
  sockets. The benchmark polls anonymous, kernel and socket memory, and reports kills at the cap beside it, which catch what polling misses.
- **Stored data.** A second generator would be the same logic twice, and could drift easier. Stored series are the generator's, under another
  `source`, and go in by real remote write.
- **Replicas that differ.** Killing a replica during writes doesn't work, since it catches up before it answers again. Pausing one doesn't either: the
  writes wait in its socket. So the benchmark acts as a query server that cannot reach one replica, with repair held off.
- **Where faults land.** A third of the storage nodes are spares, and hurting one would count as a fault with no pause. A target must show an
  open stream, and the last tenth of an export gets no faults, as buffers could hide them.
- **Slow clients.** A token bucket with a large burst lets a starved client make up its average later. They may make up 100 ms at most.
- **Peers.** Decoding VictoriaMetrics' native blocks needs its own large module. The benchmark only counts the peers' samples, from block
  headers, which spares them a cost that Sluice's client pays. The ratios err against Sluice.
