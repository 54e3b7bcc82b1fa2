# A stop beside a dead peer stopped reads seconds early

**Class:** hang. **State:** fixed. It was in release fd531f7c.

**Found by** a model that tried a fleet's weekly faults on real processes.

**How it showed.** A shard of 1.9 million series had one dead replica, and the other two were restarted in turn. Writes stood for 0.3 to 1.6 s, and reads for 3 to 6 s. Both replicas had said plain `ready` beforehand.

**Cause.** On SIGTERM a node first refused scans, and only then handed over and flushed its memtable. Beside two peers that costs nothing. In a pair, every read needs it.

**Fix.** It refuses scans last. The flush at the very end has only what came since the first. `/-/ready` says that the shard has no replica to spare, but still answers 200: a 503 would stop every rolling restart of a fleet, in which some machine is always dead.
In one run on a busy machine, writes then stood for 0.4 s and reads for 0.3 s.

**Test.** `TestAReplicaThatHasLeftHasFlushedAndStillAnswersScans` in `internal/storage/replica`, and `TestAShardThatSavesNothingHasNoQuorum` in `internal/dev/e2e/replicas` for the words.
