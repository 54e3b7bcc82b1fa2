# A stop gave up its fence too soon, and the replica then waited for an operator

**Class:** hang. **State:** fixed.

**Found by** a model that tested the replicas' fixes independently, in the record of clients' requests under faults, on a machine with a load of over 100 on 32 cores.

**How it showed.** One replica was killed, or its disk hung. The leader got SIGTERM, stopped without a fence, and after its start waited for the absent replica. The manual promises that it recovers from the third. It happened in two of the first three runs of 200 s.
In a simulated shard it happened every time if the third replica's syncs took 1.2 s, and beside a silent machine also if they took 400 ms. With real processes, pausing the third replica for 1 to 1.3 s at the stop shows both.

**Cause.** Two limits took a slow replica for an unwilling one.

- The third replica had to agree within 2.5 s, of which the two roll calls take 2. It also synced its disk for every greeting of the one that was leaving. This came with [the need to agree](a-stopping-replica-had-a-sound-one-fenced.md).
- If the third replica missed the roll call's 1 s, it counted as gone, and the stop went on for good. That was older.

The logs of the two real runs fit these, with hand-overs at 2.50 s and 1.06 s. They do not show what had slowed the third replica.

**Fix.** A replica that has only been silent is waited for while the other peer is away, and has 7 s to agree. One that refuses connections is still gone at once, so `sluice down` is as quick as before. A greeting that asks for a fence needs no sync, since the fence has its own.
A stop beside a cut link, or with both peers silent, now takes 7 s, and one on a hung disk 10 s instead of 4. A third replica that is slower still gets no fence.

**Test.** `TestAStopFencesAnAbsentPeerBesideASlowOne` in `internal/storage/replica`.
