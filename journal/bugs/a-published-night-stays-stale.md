# A published night stayed wrong after late readings and corrections

**Class:** wrong answer. **State:** fixed.

**Found by** a model that used the product as a planner would.

**How it showed.** The lake kept a feeder's peak of 1,036 kW where 317 was true, and `verify` said complete.

**Cause.** Nothing compared an export with the cluster once it was published, and the manual's job made only yesterday.

**Fix.** [`--if-changed`, `--last` and `verify --server`](../keeping-nights-fresh.md). The manual's job uses the first two.

**Test.** `TestRefreshedNightsEqualNewOnes` and `TestOneLinePicksUpLateReadingsAndMissedNights` in `internal/dev/e2e/bucket`.
