# A shard that saved nothing showed a quorum

**Class:** promise. **State:** fixed. It was in release fd531f7c.

**Found by** a model that tried a fleet's weekly faults on real processes.

**How it showed.** Two machines of a shard failed apart, and the first returned. Every write got 503. But both running replicas said `ready`, the status said "Shards without a quorum: none", and the alert that pages after a minute stayed silent.

**Cause.** Readiness meant that a replica holds every saved write, which both did. The status, the alert and a rolling restart all take two ready replicas for a shard that works.

**Fix.** Such a replica is in the state `blocked`, so `/-/ready` answers 503 and `sluice_ready` is 0. One rule thus mends all three, also in copies of the alerts that operators have made. Adding `sluice_replica_blocked` to the alert would have left the rolling restart as it was.

A reseed now usually ends this wait within seconds, but it needs the map. So the status shows the map's quorum too, and names the override where that would help. It only looks at the placers' copies: a real round syncs each placer's disk twice, and the status page asks every 2 s.

**Test.** `TestAShardThatSavesNothingHasNoQuorum` and `TestTheStatusNamesTheCommandThatEndsAPowerCut` in `internal/dev/e2e/replicas`, and `TestTheOverrideIsNamedOnlyWhereItWouldHelp` in `internal/httpapi/status`.
