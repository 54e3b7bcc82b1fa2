# An odd sample showed for 30 s after a replica had returned

**Class:** wrong answer. **State:** fixed.

**Found by** a model that retested the fixes independently.

**How it showed.** One replica held samples that nobody wrote, and another was frozen for 12 s or more. Once all three were ready and level again, exports still had those samples for 27 to 30 s.

**Cause.** A leaf did not ask a third replica that it avoided as silent. That mark outlasts the silence on purpose, since a node behind a slow link answers as soon as nobody reads from it.

**Fix.** At first such a node was asked as the third once it had answered a ping, so a sample could still show for a second. That rule is gone: a leaf whose two replicas [differ for good](../asking-the-third-replica.md#without-a-third-replica) asks the third whatever it thinks of it.

**Test.** `TestAnOddSampleIsLeftOutSoonAfterAReplicaReturns` in `internal/dev/treesim`.
