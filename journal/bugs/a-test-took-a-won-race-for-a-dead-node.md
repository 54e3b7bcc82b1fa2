# A test took a won race for a dead node

**Class:** flaky test. **State:** fixed.

**Found by** CI.

**How it showed.** `TestOneDeviceNeedsOnlyItsOwnShard` said once, at a load of about 300, that the root had tried a dead node.

**Cause.** By reading: it counted switches of inputs, and a sound replica that wins a race against a slow one is a switch too.

**Fix.** A switch passes only if a race accounts for it, and the root suspects no dead node. A tester showed that the count of races alone could hide one.

**Test.** The same.
