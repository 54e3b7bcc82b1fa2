# One frozen leaf kept an import from going on through another root

**Class:** promise. **State:** fixed.

**Found by** a model that read the project's own documents, and then reproduced it.

**How it showed.** A leaf was frozen, and a root was killed while it had requests of an import. The import knew a second root, but exited with 1 after 37 s, with none of its 288,000 samples saved.

**Cause.** Every query server had to confirm a withdrawal, also those that the client had never addressed.

**Fix.** A withdrawal goes into [the shards' logs](../withdrawals-in-the-log.md), and asks no other query server. In return it needs every shard.

**Test.** `TestACommandGoesOnWhenItsServerDiesBesideAFrozenOne` and `TestACommandGoesOnWhileAFrozenServerHoldsItsRequest` in `internal/dev/e2e/edits`. The first fails on commit 3d8839f.
