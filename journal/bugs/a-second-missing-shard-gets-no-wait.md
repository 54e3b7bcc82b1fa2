# A second missing shard gets no wait

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** One shard was down. A query with `allow_partial` and `shard_wait=8s` began, and after 7.7 s another shard lost its quorum for 3 s. The answer lacked both, and said so.

**Cause.** After the first shard's wait, `missingNow` drops each other shard that does not answer at once. Only one that had failed when the query began has had its wait.

**Fix.** None yet.

**Test.** `TestASecondShardOfAPartialAnswerGetsItsOwnWait` in `internal/httpapi/prom`, expected to fail.
