# Behind a root of the last release, one shard's cutoff cut a backup again

**Class:** wrong answer, in mixed releases. **State:** fixed.

**Found by** a model that tested [the one cutoff of a result](../one-cutoff-for-a-result.md) independently.

**How it showed.** A retention of 2 days had reached one of two shards. An export of all time was complete with 40 samples, while the other shard alone kept 110. So was one with steps.

**Cause.** The check had moved from the client to a new endpoint, and the client took that endpoint's 404 for a pass.

**Fix.** After a 404 the client asks for a survey of the skipped time, as it used to. Generated series never expire, and such a root cannot say that it has some, so a second survey looks for them and a third leaves them out.
PromQL behind such a root still follows that root's rules, as the manual's upgrade page says.

**Test.** `TestOneShardsCutoffCutsNoExportBehindARootOfTheLastRelease` in `internal/dev/e2e/upgrade`.
