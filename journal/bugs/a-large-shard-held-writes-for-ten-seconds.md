# A large shard held writes for ten seconds

**Class:** promise. **State:** open.

**Found by** the developers (models), in a benchmark.

**How it showed.** One shard had 20 million series in 300 bytes each, on 32 cores. All nodes were stopped and started, a burst of live samples followed, and a follower was killed and started again during it.
In three runs, the slowest write took 8.5, 10.5 and 1.1 s. No sample was lost, and the trailers were exact.

**Cause.** A follower that seals logs no more than its memory could take. Its peers ran ahead meanwhile, and when one of them died, writes waited for the end of that seal. After a seal, a replica also deleted gigabytes of log in one step of its loop.
We saw both in a later run of the same command, whose worst write took 15.9 s. The restart of all nodes played no part there.

**Fix.** In part. The follower may log about one more sample of each series, and that room opens at the pace of its seal. The log is deleted a few files at a time. [The journal](../a-follower-that-seals.md) has the figures. A follower that has fallen further behind than that still holds writes up, and that case has no test.

**Test.** `TestAStoreThatSealsHasRoomForAMinuteOfItsSeriesEvenIfTheDiskFills` in `internal/storage/store`, and `TestWritesGoOnWhileALongLogIsDeleted` in `internal/storage/replica`. This command shows the whole as `worst_write_s`:

```sh
scripts/bench-density sluice sluice-bench DIR --series 20000000 --cap 300 --roots 2 --minutes 3 --settle 15 --phases restart
```
