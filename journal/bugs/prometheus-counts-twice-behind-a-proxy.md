# Prometheus counted twice behind a proxy

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model).

**How it showed.** Behind an nginx that sets `User-Agent`, Prometheus read a series back out of order, and `sum(grid_kw)` was 21 for 11.

**Cause.** Only that header, or `external_labels` in the URL, turned on the check of a remote read's order. The header also decided whether a long series may span two frames, which Prometheus takes for two series.

**Fix.** Both now also go by the request's body, which no proxy changes: Prometheus's engine adds hints to every query.

Checking every client was the other option. But a script that reads `kw{site="s"}` removes no label, and would be refused for a total beside its phases. The request of such a script that Prometheus only relays, through a proxy that hides it, has no hints and is not checked; `external_labels` in the URL, as the manual has it, covers that.

**Test.** `TestTheOrderOfAReadIsCheckedBehindAProxyThatHidesPrometheus` in `internal/httpapi/prom`.
