# An odd sample showed for 30 s after a replica had returned

**Class:** wrong answer. **State:** fixed.

**Found by** a model that retested the fixes independently.

**How it showed.** One replica held samples that nobody wrote, and another was frozen for 12 s or more. Once all three were ready and level again, exports still had those samples for 27 to 30 s.

**Cause.** A leaf did not ask a third replica that it avoided as silent. That mark outlasts the silence on purpose, since a node behind a slow link answers as soon as nobody reads from it.

**Fix.** Such a node is still no first choice, but is asked as the third once it has answered a ping. Silent nodes are pinged every second, and no longer every ten, so a sample can show for about a second after the return.
Asking a silent third regardless would have cost every query a wait for as long as a machine is lost.

**Test.** `TestAnOddSampleIsLeftOutSoonAfterAReplicaReturns` in `internal/dev/treesim`, with a mutant.
