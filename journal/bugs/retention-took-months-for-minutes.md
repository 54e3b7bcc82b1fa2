# Retention took months for minutes

**Class:** loss. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** A retention of `1y6m` hid samples that were 14 months old.

**Cause.** It is a year and six minutes. [The other times to keep](six-months-to-keep-were-six-minutes.md) refused that spelling, but retention only refused what was under a day.

**Fix.** The flag and the file refuse it too. A node whose file has such a value does not start, which the changelog says. The file's `keep_local` is still taken, since it deletes nothing.

**Test.** `TestNoTimeToKeepIsTakenForMinutes` in `internal/dev/e2e/nightly`.
