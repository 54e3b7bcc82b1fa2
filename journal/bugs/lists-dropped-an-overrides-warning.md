# Lists dropped an override's warning

**Class:** promise. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** By reading: `sluice series`, `sluice labels` and the Go client's lists said nothing of a loss that an override had accepted, though the server names it.

**Cause.** The client skipped the answer's `warnings`.

**Fix.** It passes that warning on. A list's exit status stays 0, as the manual gives 3 only to exports.

**Test.** `TestAnAcknowledgedLossIsNoLongerNamed` in `internal/dev/e2e/replicas`.
