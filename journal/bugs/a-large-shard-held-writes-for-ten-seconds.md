# A large shard held writes for ten seconds

**Class:** promise. **State:** open.

**Found by** the developers (models), in a benchmark.

**How it showed.** One shard had 20 million series in 300 bytes each, on 32 cores. All nodes were stopped and started, a burst of live samples followed, and a follower was killed and started again during it.
In three runs, the slowest write took 8.5, 10.5 and 1.1 s. No sample was lost, and the trailers were exact.

**Cause.** Unknown, and so is the moment of the wait. Two runs without the restart of all nodes had 1.0 and 0.7 s, and a shard of 6 million with it had 1.4 s.

**Test.** None yet, since it takes 20 GB of memory and five minutes. This command shows it as `worst_write_s`:

```sh
scripts/bench-density sluice sluice-bench DIR --series 20000000 --cap 300 --roots 2 --minutes 3 --settle 15 --phases restart
```

[The journal](../half-lines-and-even-seals.md#replay) has the other figures of those runs.
