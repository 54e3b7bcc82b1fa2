# A read-only state folder stopped clients behind proxies

**Class:** promise, in no release. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** One of two roots had a read-only `--state-dir`. Behind the manual's nginx, `sluice delete` and `import --replace` gave up, and half of all writes got 503. Behind HAProxy, with no other root, every query got 503.

**Cause.** Such a root [refused writes](a-server-confirmed-writes-that-it-could-not-record.md), and relied on `/-/ready` to move its senders. nginx has no health check, and HAProxy has one for both reads and writes.

**Fix.** The server sends its floors to another root, which records them as its own before the write is confirmed. It refuses writes only if no root can. It stays ready, [unless an older root would do better](a-ready-root-refused-writes-beside-an-older-one.md).

**Cost.** While the disk is down, a write waits for a round trip to another root too. That was not measured.

**Test.** `TestAnotherRootRecordsForAServerWhoseDiskHasFailed` and `TestAServerThatCannotWriteItsRecordConfirmsNothingUntilItCan`.
