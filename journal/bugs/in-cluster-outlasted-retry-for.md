# `--in-cluster` tried a failing store four times as long as `--retry-for`

**Class:** promise. **State:** fixed.

**Found by** a model that tested exports to buckets.

**How it showed.** The store refused every part with 503. The job gave up after 126 s, where the manual said 30.

**Cause.** A store's failure counted as a lost worker, so a file got eight attempts, of half that time each.

**Fix.** It is now [a report, which a second machine must confirm](../a-second-opinion.md). The job ends after 30 s, or 60 if it has one range, and the manual says so. Giving workers the whole patience alone had made it 244 s.

**Test.** `TestAStoreThatRefusesEveryPartEndsTheJob` in `internal/dev/exportsim`.
