# Prometheus counts twice behind a proxy

**Class:** wrong answer. **State:** open.

**Found by** an independent tester (a model).

**How it showed.** Behind a proxy that changes `User-Agent`, Prometheus can count a series twice, unless its URL has `external_labels`.

**Cause.** Only those two turn on the check of a remote read's order.

**Fix.** None has been tried for what is open.

**Test.** Expected to fail: `TestTheOrderOfAReadIsCheckedBehindAProxyThatHidesPrometheus`.
