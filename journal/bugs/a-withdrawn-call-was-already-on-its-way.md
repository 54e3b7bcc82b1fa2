# A deletion that was withdrawn with 204 still arrived

**Class:** loss. **State:** fixed.

**Found by** a model that tested the replicas independently, under faults.

**How it showed.** A root's packets to the replicas were lost for about a second. Its deletion got no answer, and was withdrawn through another root. A new sample was saved. When the network healed, TCP delivered the old call, and both the old sample and the new one were gone, in 4 of 4 runs.

**Cause.** A withdrawal only kept a request out of its server's later calls. A call on its way was harmless only if another edit reached the shard first. `sluice delete` always sends one, but a program that withdraws in order to give up does not.

**Fix.** Calls name their attempts, and the leader checks them against [the withdrawals in its log](../withdrawals-in-the-log.md). A withdrawal ends its round, so nothing of the attempt is logged behind it. That also covers replacements and plain writes.

**Test.** `TestAWithdrawnDeletionFromAServerThatWasCutOffErasesNothing` and `TestNothingOfAnAttemptIsLoggedBehindItsWithdrawal` in `internal/storage/replica`.
