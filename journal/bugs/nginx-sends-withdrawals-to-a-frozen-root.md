# nginx sends withdrawals to a frozen root

**Class:** promise. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** One of two roots behind the manual's nginx froze during an import. The writes there timed out, as meant. Their withdrawal got no answer, and the import exited with 1.

**Cause.** The manual's location for writes does not match `/api/v1/write/withdraw`. That goes with the reads, which [stay with a frozen root](nginx-stays-with-a-frozen-root.md).

**Fix.** None yet. With that path added to the location, the tester's import passed.

**Test.** `TestTheManualsNginxSendsWithdrawalsWhereItSendsWrites` in `internal/transfer/fetch`, expected to fail. It reads the settings, and runs no nginx.
