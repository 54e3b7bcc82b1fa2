# Waits that the design still has

**Class:** hang. **State:** open.

**Found by** a model that listed what the manual and the journal admit.

**How it showed, and why.**

- A peer dies during a refill. The shard stops until the copy ends, since the refilled replica [acknowledges nothing](../acknowledging-during-a-copy.md).
- An override of damage [freezes its shard for the copy](../one-replica-salvages.md).
- Named tokens get 503 after 30 s without the map, so that a revocation holds.
- Some ticketed edits [go one at a time](one-lease-starved-edits-of-other-series.md), and a long line outlasts their tickets.
- The ticket of `override --all` [ends with any shard's new trouble](another-shards-restarts-stopped-an-override.md).

**Fix.** None was tried. The entries above say why.

**Test.** No test yet.
