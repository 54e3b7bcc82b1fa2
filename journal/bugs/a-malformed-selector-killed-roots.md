# A selector of commas killed the root

**Class:** crash. **State:** fixed.

**Found by** a model that tested the guards on requests independently.

**How it showed.** `{meter="m1",,,, ...}` with 380,000 commas killed a root of 64 MiB, and 80 at once one of 2 GiB.

**Cause.** Prometheus's parser recovers from each mistake within braces, and keeps a message for it. Sixteen bytes were reserved for each byte. Queries had a limit on tokens, and selectors had none.

**Fix.** Selectors may have 20,000 tokens, which is more than valid ones within the other limits can, and each token is reserved for. All routes with `match[]` parse through that one function.

**Test.** `TestParsingTakesWhatWasReserved` in `internal/httpapi/params`, which compares reservations with allocations for about 30 shapes of text in five sizes.
