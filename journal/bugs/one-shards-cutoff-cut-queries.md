# One shard's retention cutoff cut PromQL and remote read for all shards

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the clients independently.

**How it showed.** A retention of 3 days had reached one of two shards. For a series with 10 samples on the other, a query, a `--query` export and remote read gave 3, without an error. So did the look-back of steps, and the Go client without a start.

**Cause.** A read that one shard refused moved its start to that shard's cutoff, for all shards. [The check for backups](one-shards-cutoff-cut-a-backup.md) lay in the command, and covered only raw samples and steps of all time.

**Fix.** `query.CheckCutoff` serves them all. It lists the selected series in the skipped time. Each shard lists from its own cutoff, so there is usually none. If there is one, its shard must have a cutoff at most a day earlier, as around midnight. Otherwise the answer fails, and names the shard. Both questions are ones that the last release's nodes answer.
It costs a read that reaches before the cutoff one more round trip, in which storage visits no series. While a new retention has reached only some shards, such reads fail. [The design](../one-cutoff-for-a-result.md) has the alternatives.

Lists of series and labels were right, since each shard answers from its own cutoff. So was the count of a deletion, which reads hidden samples, or says that it could not.

**Test.** `TestNoAnswerLacksWhatAShardStillKeeps` in `internal/dev/e2e/retention`, and `TestQueriesReachPastTheCutoffAtEachStageOfAnUpgrade` in `internal/dev/e2e/upgrade`.
