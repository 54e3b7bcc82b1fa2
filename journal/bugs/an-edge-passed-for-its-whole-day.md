# An excerpt of a day's last hour passed for the whole day

**Class:** wrong answer. **State:** fixed.

**Found by** an independent tester (a model), on real processes.

**How it showed.** After a short return to 94bc2de8 and the next upgrade, a complete night had 18,000 of 432,000 samples.

**Cause.** Only an optional field in the manifest told an edge from a full copy. 94bc2de8 does not know that field, and drops it whenever it rewrites the manifest. It drops the excerpt too, but later.

**Fix.** An edge has a form of its own, and the field is gone. Every release keeps a form that it does not know, and reads no such excerpt. All edges that cb4f9845 stored are dropped and made again, also those that still have the field, since one may have been cut from a spoilt one.

**Our first fix made the same mistake.** It dropped the field at its first commit, and the old edge only later. A second tester went back to cb4f9845 in between, and got the same short night. An old edge now leaves the manifest in that first commit.

**Test.** `TestAnEdgeThatWasStoredAsAFullCopyIsMadeAgain` in `internal/storage/store`, and its mutants. `TestAnEdgeOfTheSeventhReleaseDoesNotPassForItsDay` in `internal/dev/e2e/upgrade` has the real cb4f9845 store the edge.
