# A test took a won race for a dead node

**Class:** flaky test. **State:** fixed.

**Found by** CI.

**How it showed.** `TestOneDeviceNeedsOnlyItsOwnShard` said once, at a load of about 300, that the root had tried a dead node.

**Cause.** By reading: it counted switches of inputs, and a sound replica that wins a race against a slow one is a switch too.

**Fix.** It subtracts the races. A dead node's refusal begins none.

**Test.** The same.
