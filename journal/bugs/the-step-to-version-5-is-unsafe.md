# The step to version 5 is unsafe

**Class:** hang. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** In an upgrade from fd531f7c, shards passed the point of no return beside an old root, which then failed every read.

- All but one root were upgraded, and that one was restarted, or frozen for 2.5 s.
- One replica stayed old while the last root was upgraded and taken back. Then the replica was upgraded. `token add` also gave out a token that the old root refused.

**Cause.** A server counted as old only if it said so within 1 s. And the first moment without an old one was remembered twice: for good in the map's `IsOpen`, and in each replica that had heard of it.

**Fix.** A leader whose peers are upgraded asks the map for consent. The placer then calls every query server, and all must answer as upgraded. The consent is used at once or not at all, and not if it is 10 s old. Only a server that has yet to be started, or whose machine is removed, may be silent.
`IsOpen` now records that a shard has reported a roster of version 5. Until then, `token add` needs the same answers.

**What would not have worked.** Clearing the flag whenever an old server answers. The replicas had their own copy, and a server that has gone back may be stopped.
The first version held a mutex during the roll call. That hung the simulation, whose clock stands while a goroutine waits for one.

**Cost.** A dead query server holds the shards at version 4, until it is started or taken out of the file. The roll call takes one call for each query server; shards that ask together share it, and a refusal answers all for a second.

**Test.** `TestAShardMayUpgradeOnlyWhileEveryServerAnswersAsUpgraded`, and on real processes `TestARootThatGoesBackKeepsTheWayBackEvenWhileItIsStopped`.
