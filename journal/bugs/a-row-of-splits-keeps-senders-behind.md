# A row of splits keeps senders behind

**Class:** promise. **State:** open.

**Found by** the model that [doubled a fleet](../a-fifth-of-the-night-on-all-shards.md#the-doubling).

**How it showed.** Writes waited up to 3.3 s in a growth, which promises under 3 s.

**Cause.** Each request touches all shards, and one split follows another at once. So a sender meets the next split before it has caught up, and the waits add up.

**Fix.** None yet. We had the leader time its steps before the pause, rest six times as long but at most 6 s, and take them again.
In the simulation, four shards become eight, a sync takes up to 0.3 s, and a request is due each 0.7 s. The longest wait fell from between 3.6 and 5.1 s in six runs to between 1.9 and 3.04 s in sixty.
But with that change, seed 1 of `TestGrowing` never became whole. We have not found out why, and so left the change out.
Rests also do not shorten one split: where a sync takes up to 0.5 s, a single write took 4.1 s.

**Test.** The expected failure `TestASenderKeepsUpWithARowOfSplits`.
