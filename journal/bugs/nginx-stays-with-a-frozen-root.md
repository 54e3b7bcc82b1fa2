# nginx stays with a frozen root

**Class:** hang. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Freeze one of two roots behind the nginx of the manual. The clients that are hashed to it get no answer for as long as that lasts.

**Cause.** The root's kernel still accepts connections. nginx has no health check, and does not count a client that hangs up as a failure.

**Fix.** Writes now have [their own settings](../../docs/proxies.md): the least busy root, and a timeout below Prometheus's. Readers cannot have such a timeout, since a sound query may be silent for many minutes. For them, no setting was found.

**Test.** `TestNginxLeavesAFrozenRoot` in `internal/dev/e2e/nightly`, which is expected to fail.
