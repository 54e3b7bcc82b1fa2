# Two mends and a merge undid a replacement

**Class:** wrong answer. **State:** fixed.

**Found by** reading the mend, while fixing [a like bug of overrides](an-override-of-damage-brought-back-replaced-values.md). It needs no override, and was shown only in a test of the store.

**How it showed.** One store lost a page of some late readings, and one of later replacements that had not been purged yet. It mended both from a sound peer, and answered rightly. After the next merge of that day, it had the old value.

**Cause.** The first mend fetched the replacement along with the late readings. The second left it out, since the other files showed it already.
But purges and merges go only by the segments that are marked as holding replacements. So the old sample stayed, and a merge moved it past the copy.

**Fix.** The mend of such a segment leaves a sample out only if no other file has another value for it, even a hidden one.

**Test.** `TestAMendKeepsAReplacementThatAnotherMendHasCopied` in `internal/storage/store`.
