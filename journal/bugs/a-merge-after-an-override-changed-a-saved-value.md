# After an override had adopted a mended store, a merge changed a saved value

**Class:** wrong answer. **State:** fixed.

**Found by** a model that tested the store independently.

**How it showed.** A has sealed the value 1, and its peers have replaced it with 2. A mends a segment of late samples whose times span that one. Then only A's store is left, and an operator goes on from it. Exports show 1, and a write of 1 gets 204. After three writes at other times, each with a seal, they show 2.

**Cause.** A lost page is filled with all that the peer has in its range, less what the other segments show. A sample with another value was kept, since it might be a replacement. So two segments had a value for one time, and neither overrode the other.
That counted on the replacement's entry, which purges both. The override put an empty entry in its place. Then only the order of the segments decided, and a merge changes that.

**Fix.** A segment that overrides no other cannot have held such a replacement, so its mend leaves out every time that the others show. The entry brings the new value itself. This costs nothing.
A segment that does override another keeps such a sample, and has [a bug of its own](an-override-uncovered-a-replaced-value-after-a-mend.md). The case of a value that is [not yet sealed](a-merge-after-an-override-can-change-a-value-that-a-mend-did-not-see.md) is open.

**Test.** `TestNoMergeChangesASealedValueWhoseReplacementWasGivenUp` in `internal/storage/store`.
