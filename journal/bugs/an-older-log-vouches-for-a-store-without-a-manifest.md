# An older log vouches for a store without a manifest

**Class:** loss. **State:** open.

**Found by** reading the code.

**How it showed.** Two disks go back to older copies. On the third only the log does, and the store loses its manifest. That store has the last copy of the lost writes, and is deleted from `damaged`.

**Cause.** Without a manifest, only the log says how far a store reaches. This disk looks like one that has lost its manifest at a plain cold start.

**Fix.** [The first try](a-damaged-store-with-lost-writes-was-deleted.md) kept both. One fault then needed an operator, and `TestAStoreWithoutAManifestIsKeptUntilItIsReplaced` failed. The store would have to record its index outside the manifest, at each seal.

**Test.** `TestAStoreWithoutAManifestIsKeptBesideAnOlderLog` is expected to fail.
