# A withdrawal that failed crashed the client

**Class:** crash. **State:** fixed. No release has it.

**Found by** CI, twenty minutes after the change.

**How it showed.** `sluice import` panicked with a division by zero when a write got no answer, and the first attempt to withdraw it failed too.

**Cause.** Clients had just been given an order of servers, to prefer those of their own site. One place built its attempts by hand, without that order.

**Fix.** The withdrawal takes the order of the request that it withdraws.

**Test.** `TestNoAnswerIsNotCountedAsSaved` in `internal/importer`, which existed already.
