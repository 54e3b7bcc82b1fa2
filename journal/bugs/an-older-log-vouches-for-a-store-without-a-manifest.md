# An older log vouches for a store without a manifest

**Class:** loss. **State:** fixed.

**Found by** reading the code.

**How it showed.** Two disks go back to older copies. On the third only the log does, and the store loses its manifest. That store has the last copy of the lost writes, and is deleted from `damaged`.

**Cause.** Without a manifest, only the log says how far a store reaches. This disk looks like one that has lost its manifest at a plain cold start.

**Fix.** Before each manifest with a higher index, and as it opens, a store renames an empty file `SEALED-INDEX`. Without a manifest, the later of that index and the log's end counts. The name alone does not, since it may lag: cbf88cf3 does not move it, and a failed rename must not stop the commit that frees a full disk.

**Test.** `TestAStoreWithoutAManifestIsKeptBesideAnOlderLog`.

**Cost.** A listing and a rename at each seal, and no further sync. A store that only cbf88cf3 has opened is still judged by its log alone.
