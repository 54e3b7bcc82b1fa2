# A stopped shard stopped the root that recorded for another

**Class:** promise, in no release. **State:** fixed, but for a shard that stops before its write is recorded.

**Found by** an independent tester (a model), on real processes.

**How it showed.** A root's `--state-dir` was read-only, and one shard was down after an election. That root answered all 20 writes to a sound shard with 503.

**Cause.** It sent every floor of its run to the [root that stands in](a-read-only-state-folder-stopped-clients-behind-proxies.md). That root takes a floor of a later term only if the shard holds its own earlier one, and otherwise refuses the whole call.

**Fix.** A server sends only the floors that its own disk lacks.

**Still open.** A shard may stop after it has saved a write in a new term, and before either disk has recorded that. The server then refuses all writes until the shard or its own disk returns. `Keeper.Record` would have to know which shards a request has touched.

**Test.** `TestAStoppedShardKeepsNoRootFromStandingInForOthers`. `TestAShardThatStopsBeforeItsWriteIsRecordedHoldsUpNoOther` is expected to fail.
