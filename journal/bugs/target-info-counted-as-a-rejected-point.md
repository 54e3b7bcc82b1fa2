# target_info counted as a rejected point

**Class:** promise. **State:** fixed before any release.

**Found by** an independent tester (a model).

**How it showed.** With a limited token, an SDK that has the region on its points, and not on its resource, was told of one rejected point in each request. All its points were saved.

**Cause.** Sluice makes up `target_info` from the resource, and that series lay outside the scope.

**Fix.** A made-up series outside the scope is passed over.

**Test.** `TestAScopeHoldsForWritesAndReplacements`.
