# A deletion of ten customers by first and last name was refused

**Class:** promise. **State:** fixed.

**Found by** a model that compared ordinary patterns with the last release.

**How it showed.** `delete_series` with ten alternatives such as `.*Ann.*Lee.*`, 199 bytes in all, got 400: "too many states to be matched in one pass". The last release took 10, 50 and 500 of them.

**Cause.** [The limit on a waiting deletion's work](a-waiting-deletion-held-up-writes.md) takes a long expression only if it fits a table. One table must remember which first names it has seen, so each alternative doubles its states.

**Fix.** When a deletion is over the limit, the leader gives each alternative a selector of its own, and measures that instead. Each then has a small table, and is filed under the text that it spells out.
A negated expression becomes a matcher for each. The log holds plain selectors, so replicas do nothing new. The text is cut, not the parsed tree, whose printing is slow for wide classes.

Alternatives that ignore case or are negated spell out nothing, so about 128 of them are the most. A single alternative with too many states, such as `.*ab.{0,20}cd.*`, is still refused.

**Test.** `TestADeletionTakesNamesOfTwoParts` and `TestADeletionSparesNamesOfTwoParts` in `internal/storage/store`, and `TestASplitFilterPicksTheSameSeries` in `internal/model/selector`.
